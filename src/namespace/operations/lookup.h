#pragma once

#include <span>

#include "namespace/namespace.h"

namespace ridgeway {

// Looks up the `path` of each of up to EntryTree::kMaxBatchSize `slots`, and sets its `parent`,
// `exists` and `entry`. A boundary directory is answered by its own partition.
void LookUpPaths(const Namespace& name_space, std::span<EntrySlot* const> slots);

}  // namespace ridgeway
