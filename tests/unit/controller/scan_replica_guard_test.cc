#include "controller/scan_replica_guard.h"

#include <gtest/gtest.h>

#include "controller/stalled_moves.h"

namespace ridgeway {
namespace {

// Plans the move of shard 1 from node 3 to node 4, in the first round of a controller's leader,
// which cannot know of recent scans yet. Shard 2 has a voter on node 5.
bool IsMoveDeferred(pb::NodeRecord::Lifecycle source_lifecycle, std::vector<NodeId> down_nodes) {
  pb::MapDelta delta;
  delta.set_version(1);
  for (NodeId id = 1; id <= 5; ++id) {
    pb::NodeRecord& node = *delta.add_changes()->mutable_node();
    node.set_id(id);
    node.set_up(std::ranges::count(down_nodes, id) == 0);
    node.set_lifecycle(id == 3 ? source_lifecycle : pb::NodeRecord::ACTIVE);
  }
  pb::GroupRecord& group = *delta.add_changes()->mutable_group();
  group.set_id(1);
  for (const NodeId node : {1, 2, 3}) {
    group.add_target_voters(node);
    group.mutable_observed()->add_voters(node);
  }
  ClusterMap map;
  map.ApplyDelta(delta);
  PlacementInput input;
  input.groups = {{.id = 1, .target_voters = {1, 2, 3}, .voters = {1, 2, 3}},
                  {.id = 2, .target_voters = {1, 2, 5}, .voters = {1, 2, 5}}};
  input.groups[1].stalled_nodes = std::move(down_nodes);
  std::vector<PlacementAction> actions = {
      {.kind = PlacementAction::Kind::kChangeVoters, .group = 1, .voters = {1, 2, 4}}};
  ScanReplicaGuard().RemoveDeferredMoves({}, map, {}, input, actions);
  return actions.empty();
}

TEST(ScanReplicaGuardTest, DefersOnlyADrain) {
  EXPECT_TRUE(IsMoveDeferred(pb::NodeRecord::DRAINING, {}));
  EXPECT_FALSE(IsMoveDeferred(pb::NodeRecord::ACTIVE, {}));
}

TEST(ScanReplicaGuardTest, DefersNothingWhileAnotherShardNeedsARebuild) {
  EXPECT_FALSE(IsMoveDeferred(pb::NodeRecord::DRAINING, {5}));
}

TEST(StalledMovesTest, DestinationThatHasCaughtUpNeedsNoRepair) {
  StalledMoves moves;
  const auto list_stalled_nodes = [&](Duration time, std::vector<NodeId> voters) {
    PlacementInput input;
    input.groups = {{.id = 1, .target_voters = {1, 2, 4}, .voters = std::move(voters)}};
    input.groups[0].has_leader = true;
    moves.MarkStalledNodes(TimePoint(time), input);
    return input.groups[0].stalled_nodes;
  };
  EXPECT_TRUE(list_stalled_nodes(0s, {1, 2, 3}).empty());
  EXPECT_EQ(list_stalled_nodes(30s, {1, 2, 3}), std::vector<NodeId>{4});
  EXPECT_TRUE(list_stalled_nodes(31s, {1, 2, 4}).empty());
}

}  // namespace
}  // namespace ridgeway
