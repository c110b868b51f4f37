#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace ridgeway {

// Decides when the writes of a migrating partition must wait, so that its backlog of effects stays
// within its memory limit during the copy, and shrinks afterwards. The writes keep up to half of
// the stream's rate.
class WriteThrottle {
 public:
  void RecordSentBytes(uint64_t byte_count) { sent_bytes_ += byte_count; }

  // Only the first call counts.
  void FinishCopy(uint64_t backlog_bytes) {
    if (!final_bytes_) final_bytes_ = backlog_bytes + kBurstBytes + sent_bytes_ / 2;
  }

  uint64_t GetMaxBacklogBytes(uint64_t memory_limit_bytes) const {
    // Grows from a quarter of the limit toward a half. The rest is for writes in the log.
    const uint64_t quarter = memory_limit_bytes / 4;
    const uint64_t credit = sent_bytes_ / 2;
    const uint64_t max_bytes = quarter + quarter * credit / (quarter + credit);
    if (!final_bytes_) return max_bytes;
    return std::min(max_bytes, *final_bytes_ - std::min(*final_bytes_, credit));
  }

 private:
  static constexpr uint64_t kBurstBytes = 128 << 10;

  uint64_t sent_bytes_ = 0;
  std::optional<uint64_t> final_bytes_;  // No backlog is permitted once twice this has been sent.
};

}  // namespace ridgeway
