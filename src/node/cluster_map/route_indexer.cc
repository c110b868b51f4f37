#include "node/cluster_map/route_indexer.h"

#include "base/injected_bug.h"

namespace ridgeway {

void RouteIndexer::OnDeltaApplied(const pb::MapDelta& delta) {
  for (const pb::MapChange& change : delta.changes()) {
    const pb::RouteDelta& routes = change.routes();
    for (const pb::Route& route : routes.removed()) MarkStale(routes.shard(), route);
    for (const pb::Route& route : routes.added()) MarkStale(routes.shard(), route);
  }
  if (RunSlice()) job_.Wake();
}

// The map of a recovered controller may lack routes of shards that `previous_map` has.
void RouteIndexer::OnMapReplaced(const ClusterMap& previous_map) {
  replaced_shards_.insert(previous_map.routes().begin(), previous_map.routes().end());
  for (const auto& [shard, routes] : map_.routes()) replaced_shards_.try_emplace(shard);
  while (RunSlice()) {
    if (previous_map.version() > 0) return job_.Wake();
  }
}

bool RouteIndexer::RunSlice() {
  for (size_t route_count = 0; route_count < kRoutesPerSlice && !IsCurrent(); ++route_count) {
    if (stale_routes_.empty()) {
      route_count += CompareFirstReplacedShard();
    } else {
      UpdateFirstStaleRoute();
    }
  }
  return !IsCurrent();
}

void RouteIndexer::UpdateFirstStaleRoute() {
  const auto [shard, directory_id, first_hash] = *stale_routes_.begin();
  stale_routes_.erase(stale_routes_.begin());
  const auto& routes = map_.GetShardRoutes(shard).routes;
  const auto found = routes.find({directory_id, first_hash});
  found == routes.end() ? table_.RemoveRoute(shard, directory_id, first_hash)
                        : table_.PutRoute(found->second);
}

size_t RouteIndexer::CompareFirstReplacedShard() {
  const auto [shard, previous] = *replaced_shards_.begin();
  replaced_shards_.erase(replaced_shards_.begin());
  const ClusterMap::ShardRoutes& current =
      IsBugInjected("controller_recovery_crashes_and_reuses_ids") ? *map_.routes().at(shard)
                                                                  : map_.GetShardRoutes(shard);
  if (previous == nullptr || previous->version != current.version ||
      previous->part_count != current.part_count) {
    for (const pb::Route& route : table_.GetShardRoutes(shard)) MarkStale(shard, route);
    for (const auto& [key, route] : current.routes) MarkStale(shard, route);
  }
  return previous == nullptr ? 0 : previous->routes.size();
}

void RouteIndexer::MarkStale(ShardId shard, const pb::Route& route) {
  stale_routes_.emplace(shard, route.directory_id(), route.first_hash());
}

}  // namespace ridgeway
