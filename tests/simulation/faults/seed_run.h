#pragma once

#include <cstdint>
#include <string>

namespace ridgeway::simulation {

struct SeedResult {
  std::string failure;  // Empty if every check passed.
  uint64_t trace_hash = 0;
  uint64_t operation_count = 0;
};

// Runs one whole cluster, with production nodes and clients, through a few simulated seconds of
// random operations, repartitioning and faults. Then ends the faults, and checks that the cluster
// makes progress and becomes quiescent, its invariants, and the clients' history.
// With `fills_all_disks`, every disk also becomes full when the faults begin.
SeedResult RunSeed(uint64_t seed, bool fills_all_disks = false);

}  // namespace ridgeway::simulation
