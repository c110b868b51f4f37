#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "protocol/recovery.pb.h"
#include "ridgeway/status.h"

namespace ridgeway::recovery {

using ProbesByNode = std::map<NodeId, pb::ReplicaProbe>;

// Decides from the `probes` of all nodes that answer, at least one, how to re-form `group`. The
// request names the replica with the most advanced log, and as `lost_nodes` each node that may be a
// member and did not answer. Fails with invalid_argument if a majority of the voters has answered,
// unless the group has never had a leader and lacks a voter, or if no replica has and
// `allows_empty` is false.
Result<pb::ReformGroupRequest> SelectSurvivor(GroupId group, const ProbesByNode& probes,
                                              bool allows_empty);

}  // namespace ridgeway::recovery
