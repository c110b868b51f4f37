#include "controller/placement_input.h"

#include "controller/host_table.h"
#include "protocol/node_health.h"

namespace ridgeway {
namespace {

PlacementHealth GetPlacementHealth(const pb::NodeRecord& node, const pb::NodeReport* report,
                                   const HostTable& hosts) {
  if (node.health().verdict() == pb::NodeHealth::REPLACED) return PlacementHealth::kReplaced;
  const bool is_faulty =
      (IsUnhealthy(node.health()) && hosts.CanMoveRelieve(node.health().fault())) ||
      (report != nullptr && report->load().is_fault_local() &&
       hosts.CanMoveRelieve(report->load().fault()));
  return is_faulty ? PlacementHealth::kFaulty : PlacementHealth::kHealthy;
}

// Returns the nodes that a current report names as holding another history. A conflict does not
// show which side is the fork, so the reports of both sides count.
std::set<NodeId> FindConflictingNodes(const ClusterMap& map, const PlacementSources& sources) {
  std::set<NodeId> nodes;
  std::set<std::string_view> addresses;
  for (const auto& [id, record] : map.nodes()) {
    const pb::NodeReport* report = sources.find_node_report(id);
    if (report == nullptr) continue;
    const auto& peers = report->replica_problems().conflicting_peers();
    nodes.insert(peers.begin(), peers.end());
    addresses.insert(report->conflicting_map_addresses().begin(),
                     report->conflicting_map_addresses().end());
  }
  for (const auto& [id, record] : map.nodes()) {
    if (addresses.contains(record.address())) nodes.insert(id);
  }
  return nodes;
}

}  // namespace

NodeCondition GetNodeCondition(const pb::NodeRecord& node, const pb::NodeReport* report,
                               bool is_suspect) {
  if (!IsClusterMember(node)) return NodeCondition::kRemoved;
  if (node.lifecycle() == pb::NodeRecord::DRAINING) return NodeCondition::kDraining;
  if (report != nullptr) {
    return report->load().certificate_expired() ? NodeCondition::kExpired
                                                : NodeCondition::kAvailable;
  }
  return is_suspect ? NodeCondition::kSuspect : NodeCondition::kFailed;
}

PlacementInput BuildPlacementInput(const ClusterMap& map, const PlacementSources& sources) {
  PlacementInput input{.replica_count = map.settings().replica_count(),
                       .initial_node_count = map.settings().initial_node_count()};
  std::map<GroupId, std::vector<NodeId>> diverged_nodes;
  const HostTable hosts(map);
  const std::set<NodeId> conflicting_nodes = FindConflictingNodes(map, sources);
  for (const auto& [id, record] : map.nodes()) {
    PlacementNode& node = input.nodes.emplace_back(
        PlacementNode{id, record.failure_domain(), sources.get_condition(record)});
    // The operator may stop it at any time. A suspect node keeps its replicas, receives none, and
    // suspends rebalancing.
    if (node.condition == NodeCondition::kAvailable && conflicting_nodes.contains(id)) {
      node.condition = NodeCondition::kSuspect;
    }
    const pb::NodeReport* report = sources.find_node_report(id);
    node.host_index = hosts.GetHostIndex(id);
    node.health = GetPlacementHealth(record, report, hosts);
    node.is_down = !record.up();
    if (report != nullptr) {
      node.resident_bytes = report->load().resident_bytes();
      node.memory_limit_bytes = report->load().memory_limit_bytes();
      node.free_disk_bytes = report->load().free_disk_bytes();
      node.is_out_of_space = report->load().space_level() != 0;
      for (const GroupId group : report->replica_problems().diverged_groups()) {
        diverged_nodes[group].push_back(id);
      }
    }
  }
  for (const auto& [id, record] : map.groups()) {
    const auto& voters = record.observed().voters();
    PlacementGroup& group = input.groups.emplace_back(PlacementGroup{
        .id = id,
        .target_voters = {record.target_voters().begin(), record.target_voters().end()},
        .voters = {voters.begin(), voters.end()},
        .preferred_leader = record.preferred_leader(),
        .stalled_nodes = std::move(diverged_nodes[id])});
    group.stalled_nodes.insert(group.stalled_nodes.end(), conflicting_nodes.begin(),
                               conflicting_nodes.end());
    // The nodes of a dead host go down one by one, so a repair may have chosen the next of them.
    for (const NodeId target : group.target_voters) {
      const pb::NodeRecord* node = map.FindNode(target);
      if (node != nullptr && !node->up()) group.stalled_nodes.push_back(target);
    }
    // A replacement that does not end is a stalled move.
    const NodeId incoming = record.observed().replacement().incoming();
    if (std::ranges::count(group.target_voters, incoming) > 0) std::erase(group.voters, incoming);
    if (const pb::GroupReport* report = sources.find_group_report(id)) {
      group.has_leader = true;
      group.entry_count = report->summary().entry_count();
      group.memory_bytes = report->summary().memory_bytes();
      group.trash_bytes = std::min(report->summary().trash_bytes(), group.memory_bytes);
    }
  }
  return input;
}

}  // namespace ridgeway
