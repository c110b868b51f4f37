#include "recovery/answering_nodes.h"

#include <set>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace ridgeway::recovery {
namespace {

// A node that does not answer in this time is lost.
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kMapFetchTimeout = 10s;

}  // namespace

Result<AnsweringNodes> AnsweringNodes::Discover(ClusterAccess& cluster) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
  std::vector<std::string> addresses = cluster.GetSeeds();
  for (const pb::NodeStatus& node : status.nodes()) addresses.push_back(node.address());
  AnsweringNodes nodes(cluster, status.cluster_id());
  nodes.AddReachableNodes(std::move(addresses));
  if (nodes.addresses_.empty()) {
    return Status(ErrorCode::kUnavailable, "no member of the cluster answers");
  }
  const auto check_map = [&holder = nodes.map_holder_](const pb::ReplicaProbe& probe) {
    if (probe.map_version() >= holder.map_version()) return Status();
    return Status(
        ErrorCode::kUnavailable,
        fmt::format("node {} at {} cannot fetch the cluster map from node {} at {}, so "
                    "its status is out of date; reconnect them, or stop node {}; but if `status` "
                    "reports two histories, stop the nodes of the one that you give up",
                    probe.node(), probe.address(), holder.node(), holder.address(), probe.node()));
  };
  RIDGEWAY_RETURN_IF_ERROR(nodes.WaitForEveryNode(kControllerGroup, kMapFetchTimeout, check_map));
  return nodes;
}

void AnsweringNodes::AddReachableNodes(std::vector<std::string> addresses) {
  pb::ProbeReplicaRequest request;
  request.set_lists_addresses(true);
  std::set<std::string> known_addresses(addresses.begin(), addresses.end());
  // While a round waits for silent addresses, further nodes may contact those that have answered.
  for (bool has_new_addresses = true, is_final = false; !is_final;) {
    is_final = !std::exchange(has_new_addresses, false);
    for (const auto& [address, probe] : ProbeAddresses(std::exchange(addresses, {}), request)) {
      addresses.push_back(address);
      addresses_.emplace(probe.node(), address);
      if (probe.map_version() > map_holder_.map_version()) map_holder_ = probe;
      // A seed's host name may stand for several nodes.
      if (address == probe.address()) addresses_[probe.node()] = address;
      for (const std::string& known : probe.known_addresses()) {
        if (!known_addresses.insert(known).second) continue;
        addresses.push_back(known);
        has_new_addresses = true;
        is_final = false;
      }
    }
  }
}

std::map<std::string, pb::ReplicaProbe> AnsweringNodes::ProbeAddresses(
    const std::vector<std::string>& addresses, const pb::ProbeReplicaRequest& request) const {
  std::vector<ControlCall> calls;
  for (const std::string& address : addresses) {
    *calls.emplace_back(ControlCall{address}).request.mutable_probe_replica() = request;
  }
  auto replies = cluster_->SendCalls(calls, kProbeTimeout);
  std::map<std::string, pb::ReplicaProbe> probes;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok() || replies[index]->replica_probe().cluster_id() != cluster_id_) {
      continue;
    }
    probes[addresses[index]] = std::move(*replies[index]->mutable_replica_probe());
  }
  return probes;
}

Result<pb::StatusReply> AnsweringNodes::GetStatus() const {
  ControlCall call{GetAddress(map_holder_.node())};
  call.request.mutable_status();
  RIDGEWAY_ASSIGN_OR_RETURN(reply, cluster_->SendCall(call));
  for (const pb::NodeStatus& node : reply.status().nodes()) {
    if (addresses_.contains(node.id()) || node.state() == pb::NODE_STATE_DOWN) continue;
    return Status(ErrorCode::kUnavailable,
                  fmt::format("node {} at {} answers other nodes, but not this command", node.id(),
                              node.address()));
  }
  return std::move(*reply.mutable_status());
}

Result<ProbesByNode> AnsweringNodes::Probe(GroupId group) const {
  pb::ProbeReplicaRequest request;
  request.set_group(group);
  request.set_min_map_version(map_holder_.map_version());
  request.set_map_holder_address(map_holder_.address());
  std::vector<std::string> addresses;
  addresses.reserve(addresses_.size());
  for (const auto& [node, address] : addresses_) addresses.push_back(address);
  ProbesByNode probes;
  for (const auto& [address, probe] : ProbeAddresses(addresses, request)) {
    probes[probe.node()] = probe;
  }
  for (const auto& [node, address] : addresses_) {
    if (probes.contains(node)) continue;
    return Status(ErrorCode::kUnavailable,
                  fmt::format("node {} at {} has stopped answering", node, address));
  }
  return probes;
}

Status AnsweringNodes::WaitForEveryNode(
    GroupId group, Duration timeout,
    absl::FunctionRef<Status(const pb::ReplicaProbe&)> check) const {
  const auto check_nodes = [&]() -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(probes, Probe(group));
    for (const auto& [node, probe] : probes) RIDGEWAY_RETURN_IF_ERROR(check(probe));
    return {};
  };
  return cluster_->RetryUntilAvailable(check_nodes, timeout);
}

}  // namespace ridgeway::recovery
