#pragma once

#include <set>

#include "recovery/cluster_access.h"

// See pb::OwnershipDispute.
namespace ridgeway::recovery {

// Takes each of `groups` offline that has a leader and is part of a dispute. It keeps its replicas,
// and stays offline until Reconcile. Returns those shards. Refuses while a replica has diverged.
Result<std::set<ShardId>> TakeDisputedShardsOffline(ClusterAccess& cluster,
                                                    const std::set<GroupId>& groups);

// Fails with unavailable if the cluster map still has a dispute after some seconds.
Status WaitForEndOfDisputes(ClusterAccess& cluster);

}  // namespace ridgeway::recovery
