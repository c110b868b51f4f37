#include "storage/log/space_policy.h"

#include <algorithm>

namespace ridgeway::wal {

// The log grows while the snapshots are written, and larger ones take longer.
uint64_t SpacePolicy::GetSurplusBytes(const DiskUsage& usage) const {
  if (usage.lacks_inodes) return 0;
  const uint64_t required_bytes = reserve_bytes_ + usage.snapshot_bytes * 3 / 2;
  return usage.free_bytes - std::min(usage.free_bytes, required_bytes);
}

bool SpacePolicy::MustAwaitCompaction(const DiskUsage& usage) const {
  const uint64_t full_file_bytes = GetFullReserveFileBytes();
  return usage.free_bytes >= usage.snapshot_bytes + full_file_bytes / 16 &&
         usage.free_bytes < usage.snapshot_bytes + full_file_bytes &&
         usage.unwritten_bytes < full_file_bytes / 16 && usage.segment_bytes > full_file_bytes / 4;
}

SpaceLevel SpacePolicy::UpdateLevel(const DiskUsage& usage) {
  const uint64_t full_file_bytes = GetFullReserveFileBytes();
  if (usage.free_bytes >= usage.snapshot_bytes + full_file_bytes) {
    max_segment_bytes_.reset();
  } else if (!max_segment_bytes_) {
    max_segment_bytes_ = usage.segment_bytes + full_file_bytes / 4;
  }
  if (usage.free_bytes + usage.reserve_file_bytes + usage.unwritten_bytes < full_file_bytes / 4 ||
      MustAwaitCompaction(usage)) {
    return SpaceLevel::kNoWrites;
  }
  if (usage.segment_bytes > max_segment_bytes_.value_or(UINT64_MAX)) {
    return SpaceLevel::kRemovalsOnly;
  }
  return GetSurplusBytes(usage) == 0 ? SpaceLevel::kNoGrowth : SpaceLevel::kAllWrites;
}

}  // namespace ridgeway::wal
