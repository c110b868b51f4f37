#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>
#include <string_view>

#include "cli/cut/cluster_cut.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// Receives the child `name` of the directory with the absolute path `directory`. An error ends the
// walk.
using CutVisitor = absl::FunctionRef<Status(std::string_view directory, std::string_view name,
                                            const Entry& entry)>;

// Visits every entry of `cut` once, those in the trash too, and each directory before its children.
// Reads the shards in parallel, from followers where it can, and continues on another replica if
// one fails. Fails with corruption if the partitions do not form one tree.
Status WalkCut(ClusterCut& cut, CutVisitor visit);

// The same for a cut that skips shards. If one of those has the entry of a directory that leads to
// a partition of the cut, it visits a directory without attributes instead. Returns the directories
// of which it has missed entries.
Result<std::set<std::string>> WalkPartialCut(ClusterCut& cut, CutVisitor visit);

}  // namespace ridgeway
