#pragma once

#include "admin/session.h"
#include "backup/restore_source.h"
#include "backup/restored_locations.h"

namespace ridgeway {

// Keeps a merge without the garbage queue from copying files that have moved: those with a location
// that the cluster has at a path where the backup does not. Once the queue is enabled, the removal
// of either copy would free the data of the other.
//
// Adds each such tree of the backup's trash to `scope.completed_trees`, and names it in a message.
// For a live file that has moved to another live path, fails with exists, or with `keep_going`
// calls MarkDuplicate. Fills the empty `locations` with the scope's files, and observes their
// paths.
Status ExcludeDuplicates(Session& session, const BackupReader& backup, bool keep_going,
                         RestoreScope& scope, RestoredLocations& locations);

}  // namespace ridgeway
