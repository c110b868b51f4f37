#include "routing/location_cache.h"

#include <gtest/gtest.h>

#include "protocol/cluster_map.pb.h"
#include "routing/hot_shard_table.h"
#include "routing/route_feed.h"
#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

// Names `leader` for each shard.
struct LeaderView final : ClusterView {
  std::optional<pb::Route> FindRoute(const RouteKey& /*key*/) const override { return {}; }
  const RouteFeed& GetRouteFeed() const override { return feed; }
  ShardId GetShardCount() const override { return 0; }
  uint32_t GetFeatureVersion() const override { return 0; }
  const HotShardTable& GetHotShards() const override { return hot_shards; }
  const pb::GroupObservation& GetObservation(ShardId /*shard*/) const override {
    return pb::GroupObservation::default_instance();
  }
  std::optional<uint64_t> FindMinSpareMemoryBytes() const override { return {}; }
  void AddRoutes(const RouteKey& /*key*/, const Principal& /*principal*/,
                 pb::RouteUpdate& /*update*/) const override {}
  void AddLocations(ShardId /*shard*/, pb::RouteUpdate& update) const override {
    for (const ShardId shard : update.scope().shards()) {
      pb::GroupLocation& location = *update.add_groups();
      location.set_group(shard);
      location.set_leader(leader);
    }
  }

  RouteFeed feed;
  HotShardTable hot_shards;
  NodeId leader = 1;
};

TEST(LocationCacheTest, ReusesALocationOnlyBrieflyAndUnderLoad) {
  simulation::Simulator simulator(/*seed=*/1);
  simulation::SimulatedLoop& loop = simulator.AddMachine().Start().GetLoop();
  LeaderView view;
  LocationCache cache(loop, view, LocationCache::Encoding::kGroups);
  const auto find_leader = [&](ShardId shard) {
    pb::RouteUpdate update;
    update.add_shard_routes()->set_shard(shard);
    EXPECT_TRUE(update.MergeFromString(std::string(cache.EncodeLocations(kFirstShard, update))));
    EXPECT_FALSE(update.has_scope());
    EXPECT_EQ(update.groups(0).group(), shard);
    return update.groups(0).leader();
  };
  EXPECT_EQ(find_leader(2), 1);
  loop.SetBatchingInterval(100us);
  view.leader = 2;
  EXPECT_EQ(find_leader(2), 2);
  view.leader = 3;
  EXPECT_EQ(find_leader(2), 2);
  EXPECT_EQ(find_leader(3), 3);
  simulator.RunFor(5ms);
  EXPECT_EQ(find_leader(2), 3);
}

}  // namespace
}  // namespace ridgeway
