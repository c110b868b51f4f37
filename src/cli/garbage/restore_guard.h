#pragma once

#include "cli/garbage/garbage_control.h"
#include "protocol/backup.pb.h"

// Keeps a restore from creating files whose data a garbage collector frees. `accepts_freed_data`
// turns each refusal into a success.
namespace ridgeway {

// Call it before the backup's cut. A shard that does not answer gets the position 0.
Result<pb::GarbagePositions> CollectGarbagePositions(Session& session);

// Fails with invalid_argument if the backup is older than the delay of the garbage queue, or if a
// location that was released after it may have been delivered.
Status CheckBackupIsRestorable(Session& session, const pb::BackupMetadata& metadata,
                               bool accepts_freed_data);

// Suspends the delivery, checks that nothing newer than the backup was delivered, and removes the
// locations that `is_restored` accepts from the queues. Call it when no live or trashed file has
// them, and before the files are created.
Status CancelQueuedLocations(Session& session, const pb::BackupMetadata& metadata,
                             LocationPredicate is_restored, bool accepts_freed_data);

// Gives a cluster whose queue was never configured the settings of the backup.
Status RestoreGarbageSettings(Session& session, const pb::BackupMetadata& metadata);

}  // namespace ridgeway
