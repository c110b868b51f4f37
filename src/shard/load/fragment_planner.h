#pragma once

#include <optional>
#include <set>
#include <vector>

#include "namespace/fragment_map.h"
#include "protocol/load.pb.h"

namespace ridgeway {

// Each fragment enlarges the directory's redirects, its rename and its removal.
inline constexpr size_t kMaxFragmentsPerSplit = 32;

// A write-hot directory, as one of its shards sees it.
struct FragmentProblem {
  std::vector<HashRange> local_ranges;  // Ascending, and not adjacent.
  std::set<ShardId> owners;             // The shards that have a part of it, this one included.
  // To `local_ranges`. Absent at the start of a burst, whose final rate is unknown.
  std::optional<double> writes_per_second;
  uint64_t path_hash = 0;
};

struct FragmentPlan {
  std::vector<Fragment> fragments;  // Those that move, each with its destination.
  std::vector<ShardId> fallback_destinations;
};

// Cuts the local ranges into equal fragments that each take a small part of a destination's spare
// capacity. Without a rate, the whole directory gets kMaxFragmentsPerSplit. The plan has no
// fragment if `hints` has no destination that lacks the directory.
FragmentPlan PlanFragments(const FragmentProblem& problem, const pb::HotDirectoryHints& hints);

}  // namespace ridgeway
