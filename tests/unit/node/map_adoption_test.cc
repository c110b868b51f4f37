#include "node/cluster_map/map_adoption.h"

#include <gtest/gtest.h>

#include <vector>

namespace ridgeway {
namespace {

constexpr NodeId kLocalNode = 4;
constexpr uint64_t kLocalToken = 40;

// Both maps start with four nodes, and with the controller on the first three.
class MapAdoptionTest : public testing::Test {
 protected:
  void SetUp() override {
    for (ClusterMap* map : {&map_, &other_map_}) {
      for (NodeId id = 1; id <= kLocalNode; ++id) PutNode(*map, id, 10 * id, std::to_string(id));
      SetVoters(*map, {1, 2, 3});
    }
  }

  static void ApplyChange(ClusterMap& map, const pb::MapChange& change) {
    pb::MapDelta delta;
    delta.set_version(map.version() + 1);
    *delta.add_changes() = change;
    map.ApplyDelta(delta);
  }

  static void PutNode(ClusterMap& map, NodeId id, uint64_t join_token, const std::string& address) {
    pb::MapChange change;
    change.mutable_node()->set_id(id);
    change.mutable_node()->set_join_token(join_token);
    change.mutable_node()->set_address(address);
    change.mutable_node()->set_lifecycle(pb::NodeRecord::ACTIVE);
    ApplyChange(map, change);
  }

  static void RemoveNode(ClusterMap& map, NodeId id) {
    pb::MapChange change;
    MarkRemoved(*change.mutable_node() = *map.FindNode(id));
    ApplyChange(map, change);
  }

  static void SetVoters(ClusterMap& map, const std::vector<NodeId>& voters) {
    pb::MapChange change;
    change.mutable_group()->set_id(kControllerGroup);
    change.mutable_group()->mutable_observed()->mutable_voters()->Add(voters.begin(), voters.end());
    ApplyChange(map, change);
  }

  bool MayAdopt(bool may_be_witness = false) const {
    return MayAdoptMap(other_map_, map_, kLocalNode, kLocalToken, may_be_witness,
                       /*has_reached_controller=*/false, [](NodeId) { return false; });
  }

  ClusterMap map_;
  ClusterMap other_map_;
};

TEST_F(MapAdoptionTest, RemovalOfAWitnessCountsOnlyWithANewNodeAtItsAddress) {
  RemoveNode(other_map_, 1);
  EXPECT_FALSE(MayAdopt());
  PutNode(other_map_, 5, 50, "1");
  EXPECT_TRUE(MayAdopt());
  RemoveNode(other_map_, kLocalNode);
  EXPECT_FALSE(MayAdopt());
}

TEST_F(MapAdoptionTest, WitnessKeepsItsMapAfterAnotherReplicaIsReplaced) {
  for (ClusterMap* map : {&map_, &other_map_}) SetVoters(*map, {1, 2, kLocalNode});
  RemoveNode(other_map_, 1);
  PutNode(other_map_, 5, 50, "1");
  EXPECT_TRUE(MayAdopt());
  EXPECT_FALSE(MayAdopt(/*may_be_witness=*/true));
}

TEST_F(MapAdoptionTest, ReplicaOutsideTheOtherControllerKeepsTheHistory) {
  RemoveNode(other_map_, 1);
  PutNode(other_map_, 5, 50, "1");
  PutNode(map_, 6, 60, "6");
  SetVoters(map_, {1, 2, 6});
  EXPECT_FALSE(MayAdopt());
}

TEST_F(MapAdoptionTest, WitnessThatTheOtherHistoryLacksIsReplacedByANewNodeButNotByItsPredecessor) {
  RemoveNode(map_, 1);
  PutNode(map_, 5, 50, "1");
  SetVoters(map_, {2, 3, 5});
  EXPECT_FALSE(MayAdopt());
  RemoveNode(other_map_, 1);
  PutNode(other_map_, 5, 51, "1");
  EXPECT_TRUE(MayAdopt());
}

}  // namespace
}  // namespace ridgeway
