#pragma once

#include <string>

#include "ridgeway/client.h"
#include "transfer/input_index.h"

// The steps of `import --mirror` before and after its import. All require that `input` has the
// paths below the canonical `root_path`, and no bad line.
namespace ridgeway {

// Returns the entries below `root_path` whose kind differs from the input's. Fails if the mirror
// would remove more than `max_removal_count` entries, by default a small share of all. A file with
// a location that the input has was renamed, and does not count.
Result<std::vector<NamedEntry>> PlanMirror(Client& client, const std::string& root_path,
                                           const InputIndex& input,
                                           std::optional<uint64_t> max_removal_count);

// Gives each result of PlanMirror another name in its directory, which the input lacks. So nothing
// is removed before the import has succeeded.
Status RenameConflictingEntries(Client& client, const std::vector<NamedEntry>& conflicts);

// Removes each entry below `root_path` that the input lacks, and adds it to `removed_count`. No
// location that the input has becomes garbage. Stops at an entry that changes meanwhile.
Status RemoveObsoleteEntries(Client& client, const std::string& root_path, const InputIndex& input,
                             uint64_t& removed_count);

}  // namespace ridgeway
