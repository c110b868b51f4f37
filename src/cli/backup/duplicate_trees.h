#pragma once

#include "cli/backup/restore_source.h"
#include "cli/session.h"

namespace ridgeway {

// Adds to `scope.completed_trees` each tree of the backup's trash with a location that the cluster
// has at a path where the backup does not, and names it in a message. A user may have restored such
// a tree since an earlier attempt created it, and the purge of a second copy would free its data.
Status SkipDuplicateTrees(Session& session, const BackupReader& backup, RestoreScope& scope);

}  // namespace ridgeway
