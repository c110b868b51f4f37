#pragma once

#include <cstdint>
#include <optional>

namespace ridgeway {

// Decides when a node is too close to its memory limit to let its shards grow.
//
// An allocator seldom returns freed memory to the system, so the resident size alone would keep the
// node refusing after deletes. The guard remembers how large the shards' state was when the
// resident size reached the soft limit, and lets the state grow back to that size. Near the limit
// itself, each further growth of the resident size lowers that maximum to the current state.
// A node that grows so fast that it would pass the limit before its peers react refuses earlier.
class SpaceGuard {
 public:
  // A `limit_bytes` of 0 means no limit.
  explicit SpaceGuard(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Call this at a fixed interval.
  void Update(uint64_t resident_bytes, uint64_t state_bytes);

  bool IsExhausted() const { return is_state_full_ || is_growing_too_fast_; }

 private:
  const uint64_t limit_bytes_;
  std::optional<uint64_t> max_state_bytes_;
  double next_fraction_ = 0;  // Of the limit: the resident size that lowers `max_state_bytes_`.
  std::optional<double> previous_fraction_;
  bool is_state_full_ = false;
  bool is_growing_too_fast_ = false;
};

}  // namespace ridgeway
