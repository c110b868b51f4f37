#pragma once

#include <functional>
#include <span>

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

// The part of CheckNoDataWasFreed that concerns the collectors of another cluster, which no
// suspension stops. So it holds only for the present, and a restore repeats it at its end.
Status CheckAgeInOtherCluster(const pb::GarbagePositions& positions, const GarbageReplies& queues);

// Passes each file that a restore may create to `visit`, and stops at its first error.
using BackupFileVisitor =
    absl::FunctionRef<Status(std::string_view path, std::span<const Location> locations)>;
using BackupWalker = std::function<Status(BackupFileVisitor visit)>;

// CheckNoDataWasFreed assumes that a file of the backup queues its locations after `positions`. One
// that is removed with the queue off does not, so an entry from before the backup can free its
// data. If that is possible in the backup's own cluster, this compares the delivered locations with
// those of the backup, and fails with invalid_argument for a match. It also does for a
// forgotten delivery, if the queue was off at the backup or was disabled without a search,
// unless the backup has searched the backlog itself.
Status CheckDeliveriesOfEarlierBacklog(Session& session, const pb::GarbagePositions& positions,
                                       const BackupWalker& walk_backup);

}  // namespace ridgeway
