#pragma once

#include "controller/cluster_map.h"
#include "protocol/control.pb.h"
#include "raft/group_caller.h"
#include "runtime/principal.h"

// A revocation waits only until the members have stored it. So a node that is no member cannot
// trust its own revocation list, and asks the controller before it executes a control request.
namespace ridgeway {

// False for a member that `admin remove` cannot have removed yet, and for the requests that a
// recovery needs while there is no controller.
bool NeedsRevocationQuery(const ClusterMap& map, NodeId local_node,
                          const pb::ControlRequest& request);

// `done` gets permission_denied if the controller has revoked `principal`, and unavailable if it
// does not answer.
void QueryRevocation(raft::GroupCaller& caller, const pb::MapLineage& lineage,
                     const Principal& principal, Duration timeout,
                     absl::AnyInvocable<void(const Status&)> done);

}  // namespace ridgeway
