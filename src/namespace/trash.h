#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/trash_path.h"
#include "namespace/namespace.h"

// The trees that were removed on one shard. Each is below a chain of directories in the partition
// /../trash-SHARD, whose names say who removed it and from where (base/trash_path.h). The tree's
// own entry is the one record of it: a restore renames that entry, and a purge removes it.
namespace ridgeway {

// The initial partition /../trash-SHARD.
Partition MakeTrashRoot(ShardId shard);

// Moves the entry of the directory in `source` to `trash_path`. The directory is delegated, or has
// no boundary below it. Its descendants stay where they are.
void MoveEntryToTrash(Namespace& name_space, const EntrySlot& source, std::string_view trash_path,
                      int64_t removed_at_ns);

// If `erased_path` is the root of a tree in the trash, removes the chain that led to it.
void RemoveTrashChain(Namespace& name_space, std::string_view erased_path);

// Finds the directory /../trash-SHARD/NUMBER. May run on any thread that owns `tree`.
bool FindTrashItem(const EntryTree& tree, uint64_t hash_seed, TrashId id, StoredEntry& item);

// Returns the path of the tree below that `item`. May run on the same threads.
std::string FindTrashedTreePath(const EntryTree& tree, TrashId id, const StoredEntry& item);

// Returns the path of the tree `number`, or nothing if this shard's trash does not have it.
std::optional<std::string> FindTrashedTree(const Namespace& name_space, uint64_t number);

// Returns true for a kList of /../trash-SHARD or of /../trash-SHARD/NUMBER.
bool IsTrashListing(const Request& request);

// Appends a page for such a request, whose path exists. It has an entry for each tree whose
// original path `is_visible` accepts, with the tree's whole path as the name, and the time of its
// removal. A page of /../trash-SHARD starts with an entry for the trash of `max_known_shard`.
void ListTrashPage(const Namespace& name_space, const Request& request, ShardId max_known_shard,
                   absl::FunctionRef<bool(std::string_view)> is_visible, std::string& page);

}  // namespace ridgeway
