#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "shard/trash/trash_index.h"

namespace ridgeway {

// Returns the oldest trees whose parts in `indexes` free `needed_bytes`, in order of age. It omits
// each tree that the others make unnecessary, smallest first, and the trees that
// `can_purge` rejects. Its time is bounded, so with many small trees the result may free less.
std::vector<TrashId> SelectTreesToPurge(std::span<const TrashIndex* const> indexes,
                                        uint64_t needed_bytes, PurgeHorizon horizon,
                                        absl::FunctionRef<bool(TrashId)> can_purge);

}  // namespace ridgeway
