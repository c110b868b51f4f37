#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/cut/cluster_cut.h"

namespace ridgeway {

// The partitions of a cut that skips shards. The root does not lead to all of them.
struct PartialLayout {
  // By the number of components of the prefix.
  std::map<size_t, std::vector<pb::Route>> partitions_by_depth;
  absl::flat_hash_set<EntryId> boundary_ids;
  // The prefixes and their ancestors, without the roots, which have no entry.
  std::set<std::string> ancestor_paths;
  // The known boundaries of which a skipped shard has some or all children, and the directories
  // that a transaction of a skipped shard may have changed.
  std::set<std::string> incomplete_paths;
};

Result<PartialLayout> ReadPartialLayout(ClusterCut& cut);

}  // namespace ridgeway
