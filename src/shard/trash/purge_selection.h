#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "shard/garbage/garbage_attribution.h"
#include "shard/trash/trash_contents.h"

namespace ridgeway {

// The trash of one replica.
struct PurgeSource {
  const TrashContents* contents = nullptr;
  bool keeps_locations = false;                 // A purge does not free their memory in time.
  const GarbageAttribution* garbage = nullptr;  // If set, it adds to what each quota holds.
};

enum class PurgeUrgency : uint8_t {
  // The purge only restores a margin. A quota that has only queued locations left still counts as
  // the largest one, because its own writes are refused first. Trees that would restore little of
  // the margin stay.
  kMargin,
  kBlocked,  // A write or a replica waits for the memory.
};

// Returns trees whose parts in `sources` free `needed_bytes`, in order of age. It takes the oldest
// ones, but spares a quota while it holds less than half as much as the largest one, and likewise a
// credential within its quota. The trees outside all quotas count as those of one quota. One
// whose trash is mostly one tree is the largest only if that tree is over two thirds of the trash.
//
// It omits each tree that the others make unnecessary, smallest first, and the trees that
// `can_purge` rejects. Its time is bounded, so with many small trees the result may free less.
std::vector<TrashId> SelectTreesToPurge(std::span<const PurgeSource> sources, uint64_t needed_bytes,
                                        PurgeUrgency urgency,
                                        absl::FunctionRef<bool(TrashId)> can_purge);

}  // namespace ridgeway
