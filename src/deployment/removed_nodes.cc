#include "deployment/removed_nodes.h"

#include <algorithm>

#include "admin/output.h"
#include "admin/remote_cluster.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

constexpr Duration kProbeTimeout = 1s;

Result<bool> IsNodeRemoved(Session& session, const pb::StatusReply& status,
                           const NodeDirectory& node) {
  if (!status.controller_available() || !node.HasJoined()) return false;
  RIDGEWAY_ASSIGN_OR_RETURN(address, ReadConfigString(node.GetConfigPath(), "listen_address"));
  if (std::ranges::count(status.nodes(), address, &pb::NodeStatus::address) > 0) return false;
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, RemoteCluster::Open(session));
  recovery::ControlCall call{address};
  call.request.mutable_probe_replica();
  RIDGEWAY_ASSIGN_OR_RETURN(probe_reply, cluster->SendCall(call, kProbeTimeout));
  pb::ControlRequest request;
  request.set_get_node_membership(probe_reply.replica_probe().node());
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  // With a replica, it becomes a draining member again.
  return reply.node_membership().is_removed() && reply.node_membership().replica_count() == 0;
}

}  // namespace

void ExcludeRemovedNodes(Session& session, const pb::StatusReply& status,
                         std::vector<NodeDirectory>& nodes) {
  std::erase_if(nodes, [&](const NodeDirectory& node) {
    const Result<bool> is_removed = IsNodeRemoved(session, status, node);
    if (!is_removed.ok() || !*is_removed) return false;
    PrintMessage(fmt::format(
        "warning: node-{0} was removed from the cluster; stop it with 'cluster stop --node {0}', "
        "and move {1} aside",
        node.number(), QuoteText(node.GetConfigPath().parent_path().native())));
    return true;
  });
}

}  // namespace ridgeway
