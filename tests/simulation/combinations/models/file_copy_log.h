#pragma once

#include <set>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// The nodes whose data directory a fault has ever replaced with an old file copy.
struct FileCopyLog {
  explicit FileCopyLog(World&) {}

  std::set<NodeId> nodes;
};

}  // namespace ridgeway::simulation
