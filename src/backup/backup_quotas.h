#pragma once

#include <vector>

#include "admin/cut/cluster_cut.h"
#include "backup/backup_writer.h"

namespace ridgeway {

// Writes the path and the limits of each quota in `cut`, those in the trash too.
Status WriteQuotas(ClusterCut& cut, BackupWriter& writer);

// Call this after the entries are created, since a quota may have been exceeded at the backup.
// Keeps each quota that exists, with a warning if it differs.
Status RestoreQuotas(Session& session, const std::vector<pb::Quota>& quotas);

}  // namespace ridgeway
