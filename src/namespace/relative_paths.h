#pragma once

#include <string_view>

#include "namespace/entry_store.h"

// Access to entries by their paths below one directory key, without the table of partitions.
// Neither function enters a delegated directory.
namespace ridgeway {

// Follows `relative_path` from `root` as far as it leads, and leaves the last step in `lookup`,
// whose key then points into `relative_path`. Returns true if that step is the last component.
bool FindRelativePath(const EntryTree& tree, uint64_t hash_seed, DirectoryKey root,
                      std::string_view relative_path, EntryLookup& lookup);

// Visits each entry of `root`, and each directory before its children.
void VisitRelativePaths(
    const EntryTree& tree, const EntryRange& root,
    absl::FunctionRef<void(std::string_view relative_path, const StoredEntry&)> visitor);

}  // namespace ridgeway
