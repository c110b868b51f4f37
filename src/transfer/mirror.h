#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "ridgeway/client.h"
#include "transfer/input_index.h"

// The steps of `import --mirror` before and after its import. All require that `input` has the
// paths below the canonical `root_path`, and no bad line.
namespace ridgeway {

struct MirrorPlan {
  std::vector<NamedEntry> conflicts;  // Their kind differs from the input's.
  absl::flat_hash_map<uint64_t, uint64_t> obsolete_versions;  // Of all that it removes, by id.
};

// Fails if the mirror would remove any entry below `root_path` without `is_proven_complete`, or
// more than `max_removal_count`, by default a small share of all. Each line exempts one file with
// its first location from this limit, as a renamed one, unless a shared file that stays has that.
Result<MirrorPlan> PlanMirror(Client& client, const std::string& root_path, const InputIndex& input,
                              bool is_proven_complete, std::optional<uint64_t> max_removal_count);

// Gives each conflict of `plan` another name in its directory, which the input lacks. So nothing
// is removed before the import has succeeded.
Status RenameConflictingEntries(Client& client, const MirrorPlan& plan);

// Removes the obsolete entries of `plan`, and adds them to `removed_count`. No location that the
// input has becomes garbage. Keeps each other entry below `root_path` that the input lacks, and
// each file that has changed since the plan, and fails if there is one.
Status RemoveObsoleteEntries(Client& client, const std::string& root_path, const InputIndex& input,
                             const MirrorPlan& plan, uint64_t& removed_count);

}  // namespace ridgeway
