#include <algorithm>

#include "base/injected_bug.h"
#include "recovery/repair_plan.h"

namespace ridgeway::recovery {
namespace {

// Exceeds the number of route changes in the lost part of a log. Clients may have cached those.
constexpr uint64_t kSkippedVersionCount = 1 << 24;

// Returns the directories whose hints may lead through an offline shard, or are stored on one.
std::set<EntryId> FindAffectedDirectories(const PartitionGraph& graph) {
  const auto names_offline_shard = [&](const pb::Route& route) {
    return graph.IsOffline(route.shard());
  };
  const auto is_affected = [&](const ParentLink& link) {
    return link.parent->is_offline ||
           std::ranges::any_of(link.boundary->hints(), names_offline_shard);
  };
  std::set<EntryId> ids;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    for (const pb::Route& forwarding : inventory.space().forwardings()) {
      if (names_offline_shard(forwarding)) ids.insert(forwarding.directory_id());
    }
  }
  for (const auto& [id, directory] : graph.directories()) {
    if (std::ranges::any_of(directory.copies, &PartitionCopy::is_offline) ||
        std::ranges::any_of(directory.links, is_affected)) {
      ids.insert(id);
    }
  }
  return ids;
}

RouteList GetNewRoutes(const BoundaryDirectory& directory, uint64_t offline_version) {
  RouteList routes;
  for (const PartitionCopy* copy : directory.copies) {
    pb::Route& route = *routes.Add() = copy->route();
    route.clear_prefix();
    if (copy->is_offline) route.set_version(offline_version);
  }
  return routes;
}

}  // namespace

RepairPlan PlanRouteReset(const PartitionGraph& graph, uint64_t min_version) {
  uint64_t version = min_version;
  uint64_t id_base = 0;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    version = std::max(version, inventory.space().version_clock());
    id_base = std::max(id_base, inventory.space().id_base());
  }
  version += kSkippedVersionCount;

  RepairPlan plan;
  // The root has no hints. A search for it starts at the first shard and follows the forwardings.
  const RouteList root_routes = GetNewRoutes(graph.directories().at(kRootId), version);
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    const ShardId shard = inventory.shard();
    if (!graph.IsOffline(shard)) continue;
    plan.AddRepair(shard).set_raise_id_base(id_base);
    plan.AddRepair(shard).set_reset_routes(version);
    for (const pb::Route& route : root_routes) {
      if (route.shard() != shard) *plan.AddRepair(shard).mutable_add_forwarding() = route;
    }
  }
  if (IsBugInjected("recovery_keeps_old_hints")) return plan;
  const std::set<EntryId> affected_ids = FindAffectedDirectories(graph);
  for (const auto& [id, directory] : graph.directories()) {
    if (directory.links.empty() || !affected_ids.contains(id)) continue;
    const ParentLink& link = directory.links[0];
    pb::AttachDirectory& update = *plan.AddRepair(link.parent->shard()).mutable_update_hints();
    *update.mutable_entry() = link.GetAddress();
    *update.mutable_hints() = GetNewRoutes(directory, version);
  }
  return plan;
}

}  // namespace ridgeway::recovery
