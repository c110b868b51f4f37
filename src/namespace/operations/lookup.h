#pragma once

#include <string_view>

#include "namespace/namespace.h"

// A lookup has two steps, so that a caller can prefetch the entries of a batch in between.
namespace ridgeway {

// Sets `slot.parent`. Returns true if `slot.key` remains to be loaded with Namespace::LoadEntry;
// otherwise `slot` is complete. A boundary directory is answered by its own partition.
bool StartLookup(const Namespace& space, std::string_view path, EntrySlot& slot);

}  // namespace ridgeway
