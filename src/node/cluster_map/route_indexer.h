#pragma once

#include <absl/container/btree_set.h>

#include <tuple>

#include "controller/cluster_map.h"
#include "routing/route_table.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Copies the route changes of a map to a route table. A small change is copied at once, and a large
// one in the slices of a job. Routes are only hints, so the table may lag meanwhile.
class RouteIndexer {
 public:
  static constexpr size_t kRoutesPerSlice = 256;

  RouteIndexer(EventLoop& loop, const ClusterMap& map, RouteTable& table)
      : map_(map),
        table_(table),
        job_(loop.GetScheduler(), WorkClass::kApply, kControllerGroup,
             [this] { return RunSlice(); }) {}

  void OnDeltaApplied(const pb::MapDelta& delta);

  // Copies a node's first map at once: without a map, the node has served nothing.
  void OnMapReplaced(const ClusterMap& previous_map);

  bool IsCurrent() const { return stale_routes_.empty() && replaced_shards_.empty(); }

 private:
  // Returns true if more remains.
  bool RunSlice();
  void UpdateFirstStaleRoute();
  // Returns the number of routes that the shard had.
  size_t CompareFirstReplacedShard();
  void MarkStale(ShardId shard, const pb::Route& route);

  const ClusterMap& map_;
  RouteTable& table_;
  absl::btree_set<std::tuple<ShardId, EntryId, NameHash>> stale_routes_;
  ClusterMap::RoutesByShard replaced_shards_;  // The previous routes, or null for a new shard.
  Job job_;
};

}  // namespace ridgeway
