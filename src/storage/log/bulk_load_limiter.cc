#include "storage/log/bulk_load_limiter.h"

#include <algorithm>

#include "base/coverage.h"

namespace ridgeway::wal {
namespace {

// The nodes of a host share its disk, and do not count each other's snapshots.
constexpr uint64_t kSurplusBytesPerLogByte = 16;
// A node replays this many in a few seconds.
constexpr uint64_t kShortLogSegmentCount = 24;
constexpr uint64_t kSegmentsBeforeSnapshots = 4;
constexpr uint64_t kSegmentsBeforeRateLimit = 12;
constexpr Duration kIntervalPerSegment = 8ms;
constexpr Duration kMaxChunkInterval = 80ms;

}  // namespace

void BulkLoadLimiter::Update(uint64_t large_batch_bytes, uint64_t state_bytes,
                             uint64_t surplus_bytes) {
  const uint64_t short_log_bytes =
      std::min(2 * state_bytes, kShortLogSegmentCount * segment_bytes_);
  const uint64_t allowed_bytes =
      std::clamp(surplus_bytes / kSurplusBytesPerLogByte, state_bytes / 6,
                 std::max(state_bytes * 3 / 4, short_log_bytes));
  excess_segment_count_ =
      (large_batch_bytes - std::min(large_batch_bytes, allowed_bytes)) / segment_bytes_;
}

bool BulkLoadLimiter::ShouldForceSnapshots() const {
  return excess_segment_count_ > kSegmentsBeforeSnapshots;
}

Duration BulkLoadLimiter::GetChunkInterval() const {
  if (excess_segment_count_ <= kSegmentsBeforeRateLimit) return 0ns;
  RIDGEWAY_COVER("log.large_commit_throttled");
  return std::min<Duration>(
      (excess_segment_count_ - kSegmentsBeforeRateLimit) * kIntervalPerSegment, kMaxChunkInterval);
}

}  // namespace ridgeway::wal
