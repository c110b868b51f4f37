#pragma once

#include <string>
#include <string_view>

#include "namespace/namespace.h"
#include "namespace/subtree_reader.h"

// The entries that a rename carries from one partition to another: a file, a delegated directory,
// or a directory with all that is below it.
namespace ridgeway {

// A rename streams at most this many chunks, about 16,000 entries, which locks the directory for
// about 30 ms. A larger directory becomes a boundary instead.
inline constexpr uint32_t kMaxStreamChunkCount = 64;

// Visits the next entries of `reader`, as many as one log entry carries.
void ReadCarriedChunk(SubtreeReader& reader,
                      absl::FunctionRef<void(const EntryKey&, const StoredEntry&)> visitor);

// Returns true if the directory in `slot` fits in one chunk and has no boundary below it.
bool CanCarryDirectory(const Namespace& name_space, const EntrySlot& slot);

// Packs the entry in `slot`, followed by its descendants if CanCarryDirectory.
std::string PackMovedEntries(const Namespace& name_space, const EntrySlot& slot);

// Returns the first entry of `batch`.
StoredEntry GetMovedEntry(std::string_view batch);

// Stores `batch` in the vacant `slot`. Carried directories get new keys, which cannot collide with
// garbage or staged entries here, and which leave the old keys unused for ever.
void InsertMovedEntries(Namespace& name_space, const EntrySlot& slot, std::string_view batch,
                        const FragmentMap& hints);

}  // namespace ridgeway
