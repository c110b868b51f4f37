#include "controller/controller_state.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

pb::Route CreateRoute(EntryId directory_id, uint64_t version, std::string prefix = "/a") {
  pb::Route route;
  route.set_prefix(std::move(prefix));
  route.set_directory_id(directory_id);
  route.set_last_hash(kMaxNameHash);
  route.set_shard(1);
  route.set_version(version);
  return route;
}

pb::ControllerCommand CreateRouteCommand(const ClusterMap& map, ShardId shard,
                                         const std::vector<pb::Route>& routes) {
  pb::ControllerCommand command;
  command.mutable_delta()->set_version(map.version() + 1);
  *command.mutable_delta()->add_changes()->mutable_routes() =
      map.DiffRoutes(shard, map.GetRouteVersion(shard) + 1, routes);
  return command;
}

TEST(ControllerStateTest, RouteDeltaHoldsOnlyTheDifferences) {
  ControllerState state;
  state.Apply(CreateRouteCommand(state.map(), 1,
                                 {CreateRoute(1, 1), CreateRoute(2, 1), CreateRoute(3, 1)}));
  const pb::ControllerCommand command =
      CreateRouteCommand(state.map(), 1, {CreateRoute(1, 1), CreateRoute(3, 2), CreateRoute(4, 1)});
  const pb::RouteDelta& delta = command.delta().changes(0).routes();
  EXPECT_EQ(delta.base_version(), 1);
  EXPECT_EQ(delta.added_size(), 2);
  ASSERT_EQ(delta.removed_size(), 1);
  EXPECT_EQ(delta.removed(0).directory_id(), 2);

  state.Apply(command);
  const auto& routes = state.map().routes().at(1)->routes;
  EXPECT_EQ(routes.size(), 3);
  EXPECT_EQ(routes.at({3, 0}).version(), 2);
}

TEST(ControllerStateTest, KeepsTheLatestEvents) {
  ControllerState state;
  pb::ControllerCommand command;
  command.add_events()->set_kind("split");
  for (size_t index = 0; index < kMaxEventCount + 10; ++index) state.Apply(command);
  EXPECT_EQ(state.events().size(), kMaxEventCount);
  EXPECT_EQ(state.events().front().sequence(), 11);
}

TEST(ControllerStateTest, SnapshotOfSeveralBlocksRestoresTheState) {
  ControllerState state;
  for (ShardId shard = 1; shard <= 1000; ++shard) {
    pb::ControllerCommand command =
        CreateRouteCommand(state.map(), shard, {CreateRoute(shard, 1, std::string(3000, 'x'))});
    command.add_events()->set_kind("migrate");
    state.Apply(command);
  }
  ControllerState restored;
  const auto source = state.PinSnapshot();
  const auto loader = restored.CreateLoader();
  int block_count = 0;
  for (std::string block; *source->ReadBlock(block); ++block_count) {
    ASSERT_TRUE(loader->AddBlock(block).ok());
  }
  ASSERT_TRUE(loader->Install().ok());
  EXPECT_GT(block_count, 1);
  EXPECT_TRUE(restored.map().CreateSnapshot().SerializeAsString() ==
              state.map().CreateSnapshot().SerializeAsString());
  EXPECT_EQ(restored.events().back().sequence(), 1000);
  EXPECT_EQ(restored.CreateLoader()->AddBlock("\xff\xff").code(), ErrorCode::kCorruption);

  pb::ControllerCommand later_block;
  later_block.set_format_version(kControllerFormatVersion + 1);
  EXPECT_EQ(restored.CreateLoader()->AddBlock(later_block.SerializeAsString()).code(),
            ErrorCode::kVersionMismatch);
}

TEST(ControllerStateTest, SnapshotPartsOfAnySizeReproduceAnEarlierCopy) {
  ControllerState state;
  for (ShardId shard = 1; shard <= 9; ++shard) {
    std::vector<pb::Route> routes;
    for (EntryId id = 1; id <= (shard - 1) % 4; ++id) routes.push_back(CreateRoute(id, shard));
    state.Apply(CreateRouteCommand(state.map(), shard, routes));
  }
  const ClusterMap copy = state.map();
  const std::string expected = copy.CreateSnapshot().DebugString();
  state.Apply(CreateRouteCommand(state.map(), 4, {}));

  for (const size_t max_bytes : {1, 30, 50, 1000}) {
    ClusterMap restored;
    uint64_t route_offset = 0;
    size_t part_count = 0;
    do {
      pb::MapDelta part;
      route_offset = copy.CreateSnapshotPart(route_offset, max_bytes, part);
      restored.ApplyDelta(part);
      ++part_count;
    } while (route_offset != 0);
    EXPECT_EQ(restored.CreateSnapshot().DebugString(), expected);
    EXPECT_EQ(part_count == 12, max_bytes == 1);
  }
}

}  // namespace
}  // namespace ridgeway
