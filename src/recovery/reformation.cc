#include "recovery/reformation.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "raft/incarnation.h"
#include "recovery/answering_nodes.h"

namespace ridgeway::recovery {
namespace {

// The survivor may have to apply a long log before it leads.
constexpr Duration kElectionTimeout = 120s;
// The planning starts again if a node starts or stops meanwhile.
constexpr Duration kPlanningTimeout = 10s;

struct ReformationPlan {
  AnsweringNodes nodes;
  std::vector<pb::ReformGroupRequest> requests;
};

Status WaitForStep(const AnsweringNodes& nodes, GroupId group, std::string_view step,
                   absl::FunctionRef<bool(const pb::ReplicaProbe&)> is_complete) {
  return nodes.WaitForEveryNode(group, kElectionTimeout, [&](const pb::ReplicaProbe& probe) {
    if (is_complete(probe)) return Status();
    return Status(ErrorCode::kUnavailable,
                  fmt::format("node {} has not {} of shard {}", probe.node(), step, group));
  });
}

// The controller's first command revokes its own lost nodes.
Status RevokeLostNodes(ClusterAccess& cluster, const AnsweringNodes& nodes,
                       const pb::ReformGroupRequest& request) {
  if (request.group() == kControllerGroup) return {};
  ControlCall call;
  call.request.mutable_revoke_nodes()->set_group(request.group());
  *call.request.mutable_revoke_nodes()->mutable_nodes() = request.lost_nodes();
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("cannot revoke the lost nodes", cluster.SendCall(call).status()));
  return WaitForStep(nodes, request.group(), "learned of the revoked nodes",
                     [&](const pb::ReplicaProbe& probe) {
                       return std::ranges::none_of(request.lost_nodes(), [&](NodeId node) {
                         return std::ranges::binary_search(probe.unrevoked_nodes(), node);
                       });
                     });
}

Status ReformGroup(ClusterAccess& cluster, const AnsweringNodes& nodes,
                   const pb::ReformGroupRequest& request) {
  cluster.ReportProgress(fmt::format("shard {}: revoking nodes [{}], and continuing from node {}",
                                     request.group(), fmt::join(request.lost_nodes(), ", "),
                                     request.node()));
  if (request.group() == kControllerGroup) {
    cluster.ReportProgress(fmt::format("warning: continuing from the cluster map of node {}: {}",
                                       request.map_holder(), kControllerLossWarning));
  }
  RIDGEWAY_RETURN_IF_ERROR(RevokeLostNodes(cluster, nodes, request));
  ControlCall call{nodes.GetAddress(request.node())};
  *call.request.mutable_reform_group() = request;
  RIDGEWAY_RETURN_IF_ERROR(cluster.SendCall(call).status());
  return WaitForStep(nodes, request.group(), "learned of the new leader",
                     [&](const pb::ReplicaProbe& probe) {
                       return raft::GetIncarnation(probe.observed_term()) >= request.incarnation();
                     });
}

bool HasLeader(const ProbesByNode& probes) {
  return std::ranges::any_of(probes,
                             [](const auto& item) { return item.second.replica().is_leader(); });
}

Status CheckNoDataIsFreed(const pb::ReformGroupRequest& request, const ProbesByNode& probes) {
  const auto has_settings = [](const auto& item) { return item.second.has_garbage_settings(); };
  if (request.group() == kControllerGroup || !probes.at(request.node()).replica().has_state() ||
      std::ranges::none_of(probes, has_settings)) {
    return {};
  }
  if (request.is_former_voter()) {
    return MakeArgumentError(
        "the newest replica of shard {} is on node {}, which is none of its voters, so a collector "
        "may have freed the data of its files; start a voter, or pass --accept-freed-data",
        request.group(), request.node());
  }
  if (request.is_map_unconfirmed() ||
      probes.at(request.map_holder()).is_observation_unconfirmed()) {
    return MakeArgumentError(
        "the lost controller may have replaced the replica of shard {} on node {}, so a collector "
        "may have freed the data of its files: no remaining node is known to have reached the "
        "controller within replace_after_seconds or "
        "the garbage delay, or one was down for longer, or its replicas were being moved; pass "
        "--accept-freed-data, and verify that "
        "data",
        request.group(), request.node());
  }
  return {};
}

// Changes no replica. A leader that has lost its followers steps down during the discovery.
Result<ReformationPlan> PlanReformation(ClusterAccess& cluster, const std::set<GroupId>& groups,
                                        bool allows_empty, bool accepts_freed_data) {
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, AnsweringNodes::Discover(cluster));
  for (const GroupId group : groups) {
    RIDGEWAY_RETURN_IF_ERROR(WaitForStep(nodes, group, "loaded its replica", [](const auto& probe) {
      return !probe.replica().is_loading();
    }));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(status, nodes.GetStatus());
  std::vector<pb::ReformGroupRequest> requests;
  for (const GroupId group : groups) {
    if (group > static_cast<GroupId>(status.shards_size())) {
      return Status(ErrorCode::kNotFound, fmt::format("the cluster has no shard {}", group));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(probes, nodes.Probe(group));
    if (HasLeader(probes)) continue;
    RIDGEWAY_ASSIGN_OR_RETURN(request, SelectSurvivor(group, probes, allows_empty));
    // A controller that needs no recovery knows of every replacement.
    if ((requests.empty() ? group : requests.front().group()) != kControllerGroup) {
      request.clear_is_map_unconfirmed();
    }
    if (!accepts_freed_data) RIDGEWAY_RETURN_IF_ERROR(CheckNoDataIsFreed(request, probes));
    requests.push_back(std::move(request));
  }
  if (!requests.empty() && !status.controller_available() && !groups.contains(kControllerGroup)) {
    return MakeArgumentError("the controller has no leader either; recover shard 0 first");
  }
  return ReformationPlan{std::move(nodes), std::move(requests)};
}

}  // namespace

Result<std::vector<pb::ReformGroupRequest>> ReformGroups(ClusterAccess& cluster,
                                                         const std::set<GroupId>& groups,
                                                         bool allows_empty,
                                                         bool accepts_freed_data) {
  Result<ReformationPlan> plan = Status(ErrorCode::kUnavailable, "no plan exists yet");
  RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(
      [&] {
        return (plan = PlanReformation(cluster, groups, allows_empty, accepts_freed_data)).status();
      },
      kPlanningTimeout));
  for (const pb::ReformGroupRequest& request : plan->requests) {
    RIDGEWAY_RETURN_IF_ERROR(ReformGroup(cluster, plan->nodes, request));
  }
  return std::move(plan->requests);
}

}  // namespace ridgeway::recovery
