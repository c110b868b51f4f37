#include "controller/placement_input.h"

#include <gmock/gmock.h>

namespace ridgeway {
namespace {

// Node 4 has sent `report`.
PlacementGroup BuildGroup(const pb::GroupRecord& group, const pb::NodeReport& report) {
  pb::MapDelta delta;
  delta.set_version(1);
  delta.add_changes()->mutable_node()->set_id(4);
  *delta.add_changes()->mutable_group() = group;
  ClusterMap map;
  map.ApplyDelta(delta);
  const PlacementInput input = BuildPlacementInput(
      map, {.get_condition = [](const pb::NodeRecord&) { return NodeCondition::kAvailable; },
            .find_node_report = [&](NodeId) { return &report; },
            .find_group_report = [](GroupId) { return nullptr; }});
  return input.groups.at(0);
}

TEST(PlacementInputTest, NodeWithADivergedReplicaIsAStalledDestination) {
  pb::NodeReport report;
  report.mutable_replica_problems()->add_diverged_groups(kControllerGroup);
  EXPECT_THAT(BuildGroup({}, report).stalled_nodes, testing::ElementsAre(4));
}

TEST(PlacementInputTest, IncomingVoterIsStillADestination) {
  pb::GroupRecord group;
  for (const NodeId node : {1, 2, 4}) group.add_target_voters(node);
  for (const NodeId node : {1, 2, 3, 4}) group.mutable_observed()->add_voters(node);
  group.mutable_observed()->mutable_replacement()->set_outgoing(3);
  group.mutable_observed()->mutable_replacement()->set_incoming(4);
  EXPECT_THAT(BuildGroup(group, {}).voters, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace ridgeway
