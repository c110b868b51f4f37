#pragma once

#include <optional>

#include "protocol/frame.h"
#include "protocol/route.pb.h"
#include "routing/hot_shard_table.h"
#include "routing/route_feed.h"
#include "runtime/principal.h"

namespace ridgeway {
namespace pb {
class GroupObservation;
}  // namespace pb

// What a replica may ask of its node's copy of the route table and of the replica placement. The
// copy may be stale or empty.
class ClusterView {
 public:
  virtual ~ClusterView() = default;

  virtual std::optional<pb::Route> FindRoute(const RouteKey& key) const = 0;
  virtual const RouteFeed& GetRouteFeed() const = 0;
  virtual ShardId GetShardCount() const = 0;
  virtual uint32_t GetFeatureVersion() const = 0;  // See ClusterMap.
  virtual const HotShardTable& GetHotShards() const = 0;

  // Has the term 0 if the map has no observation of `shard`.
  virtual const pb::GroupObservation& GetObservation(ShardId shard) const = 0;

  // The smallest pb::NodeRecord::spare_memory_bytes of the nodes that are up, if any has one.
  virtual std::optional<uint64_t> FindMinSpareMemoryBytes() const = 0;

  // Adds to `update.table_routes` what a client needs for `key`, as far as `principal` may see it.
  virtual void AddRoutes(const RouteKey& key, const Principal& principal,
                         pb::RouteUpdate& update) const = 0;

  // Adds the location of `shard`, and of each shard that a route in `update` names, and sets the
  // hash seed and the issue time.
  virtual void AddLocations(ShardId shard, pb::RouteUpdate& update) const = 0;
};

}  // namespace ridgeway
