#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "controller/cluster_map.h"
#include "node/cluster_map/relay_tree.h"
#include "node/cluster_map/route_indexer.h"
#include "protocol/required_entry.h"
#include "routing/cluster_view.h"
#include "routing/location_cache.h"
#include "runtime/cluster_time.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// The node's copy of the cluster map, with its routes indexed for queries.
class MapCopy final : public ClusterView {
 public:
  // Returns the leader that a local replica of the group knows, or nothing if there is no replica.
  using LeaderFinder = std::function<std::optional<NodeId>(GroupId)>;

  // Returns the address to give to clients, which may be newer than the record's, or an empty
  // string if they must not use the node.
  using AddressFinder = std::function<std::string(const pb::NodeRecord&)>;

  class ForkState {
   public:
    virtual ~ForkState() = default;
    virtual bool HasMapConflict() const = 0;
    // True if the local replica of `shard` follows a leader that lacks `entry`.
    virtual bool HasReplacedEntry(ShardId shard, RequiredEntry entry) const = 0;
  };

  MapCopy(EventLoop& loop, const ClusterTime& time, uint64_t hash_seed, size_t relay_fan_out,
          LeaderFinder find_local_leader, AddressFinder find_address)
      : loop_(loop),
        time_(time),
        hash_seed_(hash_seed),
        find_local_leader_(std::move(find_local_leader)),
        find_address_(std::move(find_address)),
        route_table_(hash_seed),
        indexer_(loop, map_, route_table_),
        relay_tree_(relay_fan_out) {}

  const ClusterMap& map() const { return map_; }
  const RouteTable& route_table() const { return route_table_; }
  bool IsRouteTableCurrent() const { return indexer_.IsCurrent(); }
  const RelayTree& relay_tree() const { return relay_tree_; }
  AnnouncedRoutes& announced_routes() { return route_feed_.announced_routes(); }

  HotShardTable& hot_shards() { return hot_shards_; }

  void ApplyDelta(const pb::MapDelta& delta);
  void InstallSnapshot(ClusterMap snapshot);

  // The controller may lack the space to record it in the map.
  void SetLocalSpaceLevel(uint32_t level) { local_space_level_ = level; }

  // Without a controller, the map may lag behind the groups' members for any time.
  void SetControllerReachable(bool is_reachable) { is_controller_reachable_ = is_reachable; }

  // Requires nothing below feature version 6.
  RequiredEntry GetRequiredEntry(ShardId shard) const;

  void SetForkState(const ForkState& state) { fork_state_ = &state; }

  std::optional<pb::Route> FindRoute(const RouteKey& key) const override;
  const RouteFeed& GetRouteFeed() const override { return route_feed_; }
  ShardId GetShardCount() const override { return map_.GetShardCount(); }
  uint32_t GetFeatureVersion() const override { return map_.GetFeatureVersion(); }
  const pb::GroupObservation& GetObservation(ShardId shard) const override;
  std::optional<uint64_t> FindMinSpareMemoryBytes() const override;
  const HotShardTable& GetHotShards() const override { return hot_shards_; }
  void AddRoutes(const RouteKey& key, const Principal& principal,
                 pb::RouteUpdate& update) const override {
    route_table_.AddRoutes(key, principal, update);
  }
  void AddLocations(ShardId shard, pb::RouteUpdate& update) const override;

  // As AddLocations and PackLocations, through a LocationCache.
  void AddPackedLocations(ShardId shard, pb::RouteUpdate& update) const;

 private:
  bool HasConflict() const { return fork_state_ != nullptr && fork_state_->HasMapConflict(); }
  void IndexNodes();
  void AddLocation(ShardId shard, pb::RouteUpdate& update) const;
  std::vector<NodeId> ListServingNodes(const pb::GroupRecord& record, NodeId leader) const;

  const EventLoop& loop_;
  const ClusterTime& time_;
  const uint64_t hash_seed_;
  const LeaderFinder find_local_leader_;
  const AddressFinder find_address_;
  const ForkState* fork_state_ = nullptr;
  ClusterMap map_;
  bool is_controller_reachable_ = false;
  uint32_t local_space_level_ = 0;
  uint32_t max_space_level_ = 0;  // Of the nodes that are up in the map.
  RouteTable route_table_;
  RouteIndexer indexer_;
  RelayTree relay_tree_;
  HotShardTable hot_shards_;  // From the shards' leaders, and not from the controller.
  RouteFeed route_feed_;
  mutable LocationCache packed_locations_{loop_, *this, LocationCache::Encoding::kPacked};
};

}  // namespace ridgeway
