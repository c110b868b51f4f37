#include "node/control/revocation_query.h"

#include <absl/algorithm/container.h>

#include "node/rpc/controller_call.h"

namespace ridgeway {
namespace {

// Below the client's timeout of one attempt, after which it asks another node.
constexpr Duration kQueryTimeout = 1s;

}  // namespace

// A removed node gets no updates of the map, so its last one may show it as drained.
bool NeedsRevocationQuery(const ClusterMap& map, NodeId local_node,
                          const pb::ControlRequest& request) {
  if (request.has_status() || request.has_probe_replica() || request.has_reform_group())
    return false;
  const pb::NodeRecord* node = map.FindNode(local_node);
  if (node == nullptr || !IsClusterMember(*node)) return true;
  return node->lifecycle() == pb::NodeRecord::DRAINING && !HasAnyReplica(map, local_node);
}

void QueryRevocation(raft::GroupCaller& caller, const pb::MapLineage& lineage,
                     const Principal& principal, Duration timeout,
                     absl::AnyInvocable<void(const Status&)> done) {
  pb::ControllerRequest request;
  request.mutable_control()->mutable_get_security_state();
  *request.mutable_required_lineage() = lineage;
  auto on_reply = [serial = principal.serial,
                   done = std::move(done)](const Result<pb::ControllerReply>& reply) mutable {
    if (!reply.ok()) {
      return done(Status(ErrorCode::kUnavailable,
                         "this node is drained or no member, and the controller did not confirm "
                         "the credentials: " +
                             reply.status().message()));
    }
    const bool is_revoked =
        absl::c_linear_search(reply->control().security_state().revoked_serials(), serial);
    done(is_revoked ? Status(ErrorCode::kPermissionDenied, "the credentials are revoked")
                    : Status());
  };
  CallController(caller, request, std::min(timeout, kQueryTimeout), std::move(on_reply));
}

}  // namespace ridgeway
