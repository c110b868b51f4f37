#include "node/cluster_map/map_copy.h"

#include <absl/algorithm/container.h>

#include "base/check.h"
#include "base/space_level.h"
#include "controller/map_lineage.h"

namespace ridgeway {
namespace {

// Keeps a reply within its frame. A client asks for the locations that are left out.
constexpr int kMaxLocatedShardCount = 256;

// Returns the routes of `map` that `delta` removes, or replaces with another prefix.
std::vector<pb::Route> FindWithdrawnRoutes(const ClusterMap& map, const pb::MapDelta& delta) {
  std::vector<pb::Route> withdrawn_routes;
  for (const pb::MapChange& change : delta.changes()) {
    const auto& known = map.GetShardRoutes(change.routes().shard()).routes;
    for (const auto* routes : {&change.routes().removed(), &change.routes().added()}) {
      for (const pb::Route& route : *routes) {
        if (withdrawn_routes.size() == RouteFeed::kMaxRouteCount) return withdrawn_routes;
        const auto found = known.find({route.directory_id(), route.first_hash()});
        if (found != known.end() && found->second.prefix() != route.prefix()) {
          withdrawn_routes.push_back(found->second);
        }
      }
    }
  }
  return withdrawn_routes;
}

}  // namespace

void MapCopy::ApplyDelta(const pb::MapDelta& delta) {
  const std::vector<pb::Route> withdrawn_routes = FindWithdrawnRoutes(map_, delta);
  map_.ApplyDelta(delta);
  if (absl::c_any_of(delta.changes(), std::mem_fn(&pb::MapChange::has_node))) IndexNodes();
  indexer_.OnDeltaApplied(delta);
  route_feed_.StartVersion(map_.version());
  for (const pb::MapChange& change : delta.changes()) {
    for (const pb::Route& route : change.routes().added()) route_feed_.AddRoute(route);
  }
  for (const pb::Route& route : withdrawn_routes) route_feed_.WithdrawRoute(route);
}

void MapCopy::InstallSnapshot(ClusterMap snapshot) {
  const ClusterMap previous_map = std::exchange(map_, std::move(snapshot));
  IndexNodes();
  indexer_.OnMapReplaced(previous_map);
  route_feed_.StartVersion(map_.version());
}

void MapCopy::IndexNodes() {
  relay_tree_.Rebuild(map_);
  max_space_level_ = 0;
  for (const auto& [id, node] : map_.nodes()) {
    if (node.up()) max_space_level_ = std::max(max_space_level_, node.space_level());
  }
}

std::optional<pb::Route> MapCopy::FindRoute(const RouteKey& key) const {
  std::optional<pb::Route> route = route_table_.FindRoute(key);
  route_feed_.announced_routes().ImproveRoute(hash_seed_, key, route);
  return route;
}

void MapCopy::AddLocations(ShardId shard, pb::RouteUpdate& update) const {
  AddLocation(shard, update);
  for (const pb::Route& route : update.shard_routes()) AddLocation(route.shard(), update);
  for (const pb::Route& route : update.table_routes()) AddLocation(route.shard(), update);
  for (const ShardId named_shard : update.scope().shards()) AddLocation(named_shard, update);
  update.set_has_full_log(static_cast<SpaceLevel>(std::max(local_space_level_, max_space_level_)) >=
                          SpaceLevel::kRemovalsOnly);
  update.set_hash_seed(hash_seed_);
  if (const uint64_t term = GetMapTerm(map_, map_.version()); term != 0) {
    update.set_map_term(term);
    update.set_map_version(map_.version());
    update.set_has_map_conflict(HasConflict());
  }
  if (time_.CanReportIssueTime()) update.set_issue_time_us(time_.GetIssueTimeUs(loop_.Now()));
}

void MapCopy::AddPackedLocations(ShardId shard, pb::RouteUpdate& update) const {
  RIDGEWAY_CHECK(
      update.MergeFromString(std::string(packed_locations_.EncodeLocations(shard, update))));
}

void MapCopy::AddLocation(ShardId shard, pb::RouteUpdate& update) const {
  const auto is_this_shard = [&](const pb::GroupLocation& known) { return known.group() == shard; };
  if (shard == kControllerGroup || update.groups_size() >= kMaxLocatedShardCount ||
      absl::c_any_of(update.groups(), is_this_shard)) {
    return;
  }
  const pb::GroupRecord* record = map_.FindGroup(shard);
  if (record == nullptr) return;
  pb::GroupLocation& location = *update.add_groups();
  location.set_group(shard);
  location.set_leader(find_local_leader_(shard).value_or(record->observed().leader()));
  const RequiredEntry entry = GetRequiredEntry(shard);
  location.set_recorded_term(entry.term);
  location.set_recorded_index(entry.index);
  for (const NodeId id : ListServingNodes(*record, location.leader())) {
    const pb::NodeRecord* node = map_.FindNode(id);
    if (node == nullptr || (!IsClusterMember(*node) && id != location.leader())) continue;
    std::string address = find_address_(*node);
    if (address.empty()) continue;
    pb::ReplicaLocation& replica = *location.add_replicas();
    replica.set_node(id);
    replica.set_address(std::move(address));
  }
}

// A client takes each listed node for a working replica until that has failed it. Learners, target
// voters and nodes that are down are a last resort, for when the map may not show who serves.
std::vector<NodeId> MapCopy::ListServingNodes(const pb::GroupRecord& record, NodeId leader) const {
  std::vector<NodeId> nodes = GetReplicaNodes(record);
  const auto& voters = record.observed().voters();
  const auto is_serving = [&](NodeId id) {
    const pb::NodeRecord* node = map_.FindNode(id);
    return node != nullptr && node->up() && absl::c_linear_search(voters, id);
  };
  if (is_controller_reachable_ && is_serving(leader) &&
      2 * absl::c_count_if(voters, is_serving) > voters.size()) {
    std::erase_if(nodes, std::not_fn(is_serving));
  }
  return nodes;
}

const pb::GroupObservation& MapCopy::GetObservation(ShardId shard) const {
  const pb::GroupRecord* record = map_.FindGroup(shard);
  return record == nullptr ? pb::GroupObservation::default_instance() : record->observed();
}

RequiredEntry MapCopy::GetRequiredEntry(ShardId shard) const {
  if (map_.GetFeatureVersion() < kLineageFeatureVersion) return {};
  const pb::GroupObservation& observation = GetObservation(shard);
  const RequiredEntry entry{observation.term(), observation.applied_index()};
  // After a rollback of the logs but not of the map, no controller ever updates this entry.
  return HasConflict() && fork_state_->HasReplacedEntry(shard, entry) ? RequiredEntry() : entry;
}

std::optional<uint64_t> MapCopy::FindMinSpareMemoryBytes() const {
  std::optional<uint64_t> min_bytes;
  for (const auto& [id, node] : map_.nodes()) {
    if (!node.up() || !node.has_spare_memory_bytes()) continue;
    min_bytes = std::min(node.spare_memory_bytes(), min_bytes.value_or(UINT64_MAX));
  }
  return min_bytes;
}

}  // namespace ridgeway
