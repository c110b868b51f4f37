#pragma once

#include <vector>

#include "namespace/entry_store.h"
#include "shard/load/split_planner.h"

namespace ridgeway {

struct PartitionWalk {
  uint64_t entry_count = 0;
  std::vector<WeightedKey> samples;  // Evenly spaced in walk order; about a thousand at most.
};

// Counts and samples the entries of the partition `root`, whose prefix is `prefix`. Takes time in
// proportion to their number, so it belongs on a background thread.
PartitionWalk WalkPartition(const EntryTree& tree, const EntryRange& root, std::string_view prefix);

}  // namespace ridgeway
