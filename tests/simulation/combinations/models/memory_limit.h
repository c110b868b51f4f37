#pragma once

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// The memory limit of each node. At the end, and for a recovery, the operator provides memory for
// all that a node has. The limit then applies only to the placement and the snapshot of a replica.
class MemoryLimitModel {
 public:
  explicit MemoryLimitModel(World& world) : world_(world) {}

  bool IsGrowthUnlimited() const { return !world_.IsActive() || world_.forbids_faults(); }

  uint64_t limit_bytes = 0;  // 0 if the seed has no limit.

 private:
  World& world_;
};

}  // namespace ridgeway::simulation
