#include "recovery/reformation.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "raft/incarnation.h"
#include "recovery/survivor_selection.h"

namespace ridgeway::recovery {
namespace {

// A node that does not answer in this time is lost.
constexpr Duration kProbeTimeout = 3s;
// The survivor may have to apply a long log before it leads.
constexpr Duration kElectionTimeout = 120s;

using AddressesByNode = std::map<NodeId, std::string>;

ProbesByNode ProbeNodes(ClusterAccess& cluster, const AddressesByNode& nodes, GroupId group) {
  std::vector<ControlCall> calls;
  for (const auto& [node, address] : nodes) {
    calls.emplace_back(ControlCall{address}).request.mutable_probe_replica()->set_group(group);
  }
  ProbesByNode probes;
  for (const Result<pb::ControlReply>& reply : cluster.SendCalls(calls, kProbeTimeout)) {
    if (reply.ok()) probes[reply->replica_probe().node()] = reply->replica_probe();
  }
  return probes;
}

Result<AddressesByNode> FindAnsweringNodes(ClusterAccess& cluster, const pb::StatusReply& status) {
  AddressesByNode nodes;
  for (const pb::NodeStatus& node : status.nodes()) nodes[node.id()] = node.address();
  const ProbesByNode probes = ProbeNodes(cluster, nodes, kControllerGroup);
  for (const pb::NodeStatus& node : status.nodes()) {
    if (probes.contains(node.id())) continue;
    if (node.state() != pb::NODE_STATE_DOWN) {
      return Status(ErrorCode::kUnavailable,
                    fmt::format("node {} at {} answers other nodes, but not this command",
                                node.id(), node.address()));
    }
    nodes.erase(node.id());
  }
  if (nodes.empty()) return Status(ErrorCode::kUnavailable, "no member of the cluster answers");
  return nodes;
}

Result<ProbesByNode> ProbeEveryNode(ClusterAccess& cluster, const AddressesByNode& nodes,
                                    GroupId group) {
  ProbesByNode probes = ProbeNodes(cluster, nodes, group);
  for (const auto& [node, address] : nodes) {
    if (probes.contains(node)) continue;
    return Status(ErrorCode::kUnavailable,
                  fmt::format("node {} at {} has stopped answering", node, address));
  }
  return probes;
}

Status WaitForEveryNode(ClusterAccess& cluster, const AddressesByNode& nodes, GroupId group,
                        std::string_view step,
                        absl::FunctionRef<bool(const pb::ReplicaProbe&)> is_complete) {
  const auto check_nodes = [&]() -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(probes, ProbeEveryNode(cluster, nodes, group));
    for (const auto& [node, probe] : probes) {
      if (is_complete(probe)) continue;
      return Status(ErrorCode::kUnavailable,
                    fmt::format("node {} has not {} of shard {}", node, step, group));
    }
    return {};
  };
  return cluster.RetryUntilAvailable(check_nodes, kElectionTimeout);
}

// The controller's first command revokes its own lost nodes.
Status RevokeLostNodes(ClusterAccess& cluster, const AddressesByNode& nodes,
                       const pb::ReformGroupRequest& request) {
  if (request.group() == kControllerGroup) return {};
  ControlCall call;
  call.request.mutable_revoke_nodes()->set_group(request.group());
  *call.request.mutable_revoke_nodes()->mutable_nodes() = request.lost_nodes();
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("cannot revoke the lost nodes", cluster.SendCall(call).status()));
  return WaitForEveryNode(cluster, nodes, request.group(), "learned of the revoked nodes",
                          [&](const pb::ReplicaProbe& probe) {
                            return std::ranges::includes(probe.revoked_nodes(),
                                                         request.lost_nodes());
                          });
}

Status ReformGroup(ClusterAccess& cluster, const AddressesByNode& nodes,
                   const pb::ReformGroupRequest& request) {
  cluster.ReportProgress(fmt::format("shard {}: revoking nodes [{}], and continuing from node {}",
                                     request.group(), fmt::join(request.lost_nodes(), ", "),
                                     request.node()));
  RIDGEWAY_RETURN_IF_ERROR(RevokeLostNodes(cluster, nodes, request));
  ControlCall call{nodes.at(request.node())};
  *call.request.mutable_reform_group() = request;
  RIDGEWAY_RETURN_IF_ERROR(cluster.SendCall(call).status());
  return WaitForEveryNode(cluster, nodes, request.group(), "learned of the new leader",
                          [&](const pb::ReplicaProbe& probe) {
                            return raft::GetIncarnation(probe.observed_term()) >=
                                   request.incarnation();
                          });
}

Result<std::vector<GroupId>> SelectLeaderlessGroups(const pb::StatusReply& status,
                                                    const std::set<GroupId>& groups) {
  std::vector<GroupId> leaderless_groups;
  for (const GroupId group : groups) {
    if (group > static_cast<GroupId>(status.shards_size())) {
      return Status(ErrorCode::kNotFound, fmt::format("the cluster has no shard {}", group));
    }
    const pb::GroupStatus& group_status = group == kControllerGroup
                                              ? status.controller()
                                              : status.shards(static_cast<int>(group) - 1);
    if (group_status.leader() == kNoNode) leaderless_groups.push_back(group);
  }
  return leaderless_groups;
}

}  // namespace

Result<std::vector<pb::ReformGroupRequest>> ReformGroups(ClusterAccess& cluster,
                                                         const std::set<GroupId>& groups,
                                                         bool allows_empty) {
  RIDGEWAY_ASSIGN_OR_RETURN(first_status, cluster.GetStatus());
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, FindAnsweringNodes(cluster, first_status));
  // A leader that has lost its followers has stepped down during the probes.
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
  RIDGEWAY_ASSIGN_OR_RETURN(leaderless_groups, SelectLeaderlessGroups(status, groups));
  std::vector<pb::ReformGroupRequest> requests;
  for (const GroupId group : leaderless_groups) {
    RIDGEWAY_RETURN_IF_ERROR(
        WaitForEveryNode(cluster, nodes, group, "loaded its replica",
                         [](const auto& probe) { return !probe.replica().is_loading(); }));
    RIDGEWAY_ASSIGN_OR_RETURN(probes, ProbeEveryNode(cluster, nodes, group));
    RIDGEWAY_ASSIGN_OR_RETURN(request, SelectSurvivor(group, probes, allows_empty));
    requests.push_back(std::move(request));
  }
  if (!requests.empty() && !status.controller_available() && !groups.contains(kControllerGroup)) {
    return MakeArgumentError("the controller has no leader either; recover shard 0 first");
  }
  for (const pb::ReformGroupRequest& request : requests) {
    RIDGEWAY_RETURN_IF_ERROR(ReformGroup(cluster, nodes, request));
  }
  return requests;
}

}  // namespace ridgeway::recovery
