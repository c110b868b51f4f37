#pragma once

#include <cstdint>

#include "base/time.h"

namespace ridgeway::wal {

// Bounds the log of a bulk load, which otherwise outruns the snapshots that free it. The segments
// of large commits may hold three quarters of the states, or twice the states within 24 segments,
// but as little as a sixth of them if the disk is short of space. Four segments beyond that,
// snapshots are forced, and after eight more, the rate of each group is limited.
class BulkLoadLimiter {
 public:
  explicit BulkLoadLimiter(uint64_t segment_bytes) : segment_bytes_(segment_bytes) {}

  // For `surplus_bytes`, see SpacePolicy.
  void Update(uint64_t large_batch_bytes, uint64_t state_bytes, uint64_t surplus_bytes);

  bool ShouldForceSnapshots() const;

  // The time in which each group may commit SharedLogOptions::max_group_commit_bytes, or zero for
  // no limit.
  Duration GetChunkInterval() const;

 private:
  const uint64_t segment_bytes_;
  uint64_t excess_segment_count_ = 0;
};

}  // namespace ridgeway::wal
