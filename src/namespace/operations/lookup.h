#pragma once

#include <span>

#include "namespace/namespace.h"
#include "protocol/frame.h"

namespace ridgeway {

// Looks up the `path` of each of up to EntryTree::kMaxBatchSize `slots`, and sets its `parent`,
// `exists` and `entry`. A boundary directory is answered by its own partition.
void LookUpPaths(const Namespace& name_space, std::span<EntrySlot* const> slots);

// Returns the answer to the lookup `request`, whose entry exists in `slot`. Its views point into
// `buffer`.
Reply MakeLookupReply(const Namespace& name_space, const Request& request, const EntrySlot& slot,
                      std::string& buffer);

// Returns the answer to a lookup with kWriteCheckExtension. The shard must own `slot`.
Reply MakeWriteCheckReply(const Namespace& name_space, const EntrySlot& slot, std::string& buffer);

}  // namespace ridgeway
