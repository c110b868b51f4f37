#include "node/cluster_map/route_indexer.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"
#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

class RouteIndexerTest : public testing::Test {
 protected:
  // Replaces the routes of `shard` in `map` with `route_count` fragments of `prefix`.
  static pb::MapDelta SetRoutes(ClusterMap& map, ShardId shard, const std::string& prefix,
                                NameHash route_count) {
    std::vector<pb::Route> routes;
    routes.reserve(route_count);
    for (NameHash hash = 0; hash < route_count; ++hash) {
      routes.push_back(MakeRoute(prefix, 10 + shard, shard, map.version() + 1, {hash, hash}));
    }
    pb::MapDelta delta;
    delta.set_version(map.version() + 1);
    *delta.add_changes()->mutable_routes() = map.DiffRoutes(shard, delta.version(), routes);
    map.ApplyDelta(delta);
    return delta;
  }

  void WaitUntilCurrent() {
    ASSERT_TRUE(simulator_.RunUntil([&] { return indexer_.IsCurrent(); }, 1s));
  }

  simulation::Simulator simulator_{1};
  ClusterMap map_;
  RouteTable table_{kTestHashSeed};
  RouteIndexer indexer_{simulator_.AddMachine().Start().GetLoop(), map_, table_};
};

TEST_F(RouteIndexerTest, OnlyASmallDeltaIsIndexedInOneTask) {
  indexer_.OnDeltaApplied(SetRoutes(map_, 1, "/small", 100));
  EXPECT_EQ(table_.GetRouteCount(), 100);
  indexer_.OnDeltaApplied(SetRoutes(map_, 2, "/large", 4000));
  EXPECT_EQ(table_.GetRouteCount(), 100 + RouteIndexer::kRoutesPerSlice);
  WaitUntilCurrent();
  EXPECT_EQ(table_.GetRouteCount(), 4100);
}

TEST_F(RouteIndexerTest, DeltasAndSnapshotsMayArriveWhileASnapshotIsIndexed) {
  SetRoutes(map_, 1, "/old", 3000);
  indexer_.OnMapReplaced({});
  EXPECT_EQ(table_.GetRouteCount(), 3000);

  ClusterMap previous_map = map_;
  SetRoutes(map_, 1, "/renamed", 2000);
  SetRoutes(map_, 2, "/second", 1000);
  SetRoutes(map_, 3, "/third", 700);
  indexer_.OnMapReplaced(previous_map);
  EXPECT_LE(table_.FindFragments("/renamed").size(), RouteIndexer::kRoutesPerSlice);
  indexer_.OnDeltaApplied(SetRoutes(map_, 2, "/second", 500));
  previous_map = map_;
  SetRoutes(map_, 4, "/fourth", 1);
  indexer_.OnMapReplaced(previous_map);

  WaitUntilCurrent();
  EXPECT_EQ(table_.FindFragments("/renamed").size(), 2000);
  EXPECT_EQ(table_.FindFragments("/second").size(), 500);
  EXPECT_EQ(table_.GetRouteCount(), 3201);
}

}  // namespace
}  // namespace ridgeway
