#pragma once

#include <string>
#include <string_view>

#include "namespace/namespace.h"

// The entries that a rename carries from one partition to another: a file, a delegated directory,
// or a small directory with all that is below it.
namespace ridgeway {

// Returns true if the directory in `slot` is small and has no boundary below it.
bool CanCarryDirectory(const Namespace& space, const EntrySlot& slot);

// Packs the entry in `slot`, followed by its descendants unless it is delegated.
std::string PackMovedEntries(const Namespace& space, const EntrySlot& slot);

// Returns the first entry of `batch`.
StoredEntry GetMovedEntry(std::string_view batch);

// Stores `batch` in the vacant `slot`. Carried directories get new keys, which cannot collide with
// garbage or staged entries here, and which leave the old keys unused for ever.
void InsertMovedEntries(Namespace& space, const EntrySlot& slot, std::string_view batch,
                        const FragmentMap& hints);

}  // namespace ridgeway
