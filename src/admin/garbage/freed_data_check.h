#pragma once

#include "admin/garbage/garbage_control.h"

namespace ridgeway {

// Returns what a backup records of `queues`, which must precede its cut. Omits each shard that has
// not answered.
pb::GarbagePositions MakeGarbagePositions(const GarbageReplies& queues);

// Succeeds only if `queues` show that no collector has freed a location of the backup that recorded
// `positions`. Fails with unavailable if they lack the cluster's time, and otherwise with
// invalid_argument.
Status CheckNoDataWasFreed(const pb::GarbagePositions& positions, const GarbageReplies& queues,
                           bool is_same_cluster);

}  // namespace ridgeway
