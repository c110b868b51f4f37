#pragma once

#include "admin/cut/cluster_cut.h"
#include "admin/session.h"
#include "protocol/backup.pb.h"

// Moves the state that a backup holds besides its entries out of one cluster and into another.
namespace ridgeway {

pb::BackupMetadata CollectClusterMetadata(const pb::SecurityState& security, ClusterCut& cut);

// Adds the revocations of `metadata` to the session's cluster, and makes it issue no id of the
// cluster that was backed up. Idempotent. Call it before creating the backup's entries.
Status RestoreClusterMetadata(Session& session, const pb::BackupMetadata& metadata);

// The last step of a whole restore. The running clients of the backup's cluster may then change to
// this one.
Status CompleteRestore(Session& session, const pb::BackupMetadata& metadata);

}  // namespace ridgeway
