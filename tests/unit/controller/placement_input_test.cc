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

TEST(PlacementInputTest, NodeThatIsDownIsAStalledDestination) {
  pb::GroupRecord group;
  group.add_target_voters(4);
  EXPECT_THAT(BuildGroup(group, {}).stalled_nodes, testing::ElementsAre(4));
}

TEST(PlacementInputTest, IncomingVoterIsStillADestination) {
  pb::GroupRecord group;
  for (const NodeId node : {1, 2, 4}) group.add_target_voters(node);
  for (const NodeId node : {1, 2, 3, 4}) group.mutable_observed()->add_voters(node);
  group.mutable_observed()->mutable_replacement()->set_outgoing(3);
  group.mutable_observed()->mutable_replacement()->set_incoming(4);
  EXPECT_THAT(BuildGroup(group, {}).voters, testing::ElementsAre(1, 2, 3));
}

// Nodes 1 to 3 hold all replicas, and nodes 4 and 5 none. Only node 1 has sent a report.
class ConflictPlacementTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 5;

  ConflictPlacementTest() {
    pb::MapDelta delta;
    delta.set_version(1);
    delta.add_changes()->mutable_settings()->set_replica_count(3);
    for (NodeId id = 1; id <= kNodeCount; ++id) {
      pb::NodeRecord& node = *delta.add_changes()->mutable_node();
      node.set_id(id);
      node.set_up(true);
      node.set_address("10.0.0." + std::to_string(id) + ":7000");
      node.set_failure_domain("domain-" + std::to_string(id));
    }
    for (GroupId id = 0; id <= kNodeCount; ++id) {
      pb::GroupRecord& group = *delta.add_changes()->mutable_group();
      group.set_id(id);
      group.set_preferred_leader(1);
      for (const NodeId voter : {1, 2, 3}) {
        group.add_target_voters(voter);
        group.mutable_observed()->add_voters(voter);
      }
    }
    map_.ApplyDelta(delta);
  }

  // Returns the nodes that the next plan gives a new replica.
  std::set<NodeId> PlanDestinations() const {
    const pb::GroupReport group_report;
    const auto get_condition = [this](const pb::NodeRecord& node) {
      return node.id() == failed_node_ ? NodeCondition::kFailed : NodeCondition::kAvailable;
    };
    PlacementInput input = BuildPlacementInput(
        map_, {.get_condition = get_condition,
               .find_node_report = [this](NodeId node) { return node == 1 ? &report_ : nullptr; },
               .find_group_report = [&](GroupId) { return &group_report; }});
    input.is_stable = true;
    // Leader changes would use up the actions of this plan.
    for (PlacementGroup& group : input.groups) group.preferred_leader = 1 + group.id % 3;
    std::set<NodeId> destinations;
    for (const PlacementAction& action : PlanPlacement(input))
      destinations.insert(action.voters.begin(), action.voters.end());
    std::erase_if(destinations, [](NodeId node) { return node <= 3; });
    return destinations;
  }

  ClusterMap map_;
  pb::NodeReport report_;
  NodeId failed_node_ = kNoNode;
};

TEST_F(ConflictPlacementTest, RebalancingWaitsOnlyWhileALogConflictIsReported) {
  report_.mutable_replica_problems()->add_conflicting_peers(4);
  EXPECT_THAT(PlanDestinations(), testing::IsEmpty());
  report_.Clear();
  EXPECT_THAT(PlanDestinations(), testing::Not(testing::IsEmpty()));
}

TEST_F(ConflictPlacementTest, RebalancingWaitsWhileAMapConflictIsReported) {
  report_.add_conflicting_map_addresses("10.0.0.4:7000");
  EXPECT_THAT(PlanDestinations(), testing::IsEmpty());
}

TEST_F(ConflictPlacementTest, ConflictWithANonMemberSuspendsNothing) {
  report_.mutable_replica_problems()->add_conflicting_peers(9);
  report_.add_conflicting_map_addresses("10.0.0.9:7000");
  EXPECT_THAT(PlanDestinations(), testing::Not(testing::IsEmpty()));
}

TEST_F(ConflictPlacementTest, StoppedConflictingNodeSuspendsNothing) {
  report_.add_conflicting_map_addresses("10.0.0.4:7000");
  failed_node_ = 4;
  EXPECT_THAT(PlanDestinations(), testing::ElementsAre(5));
}

TEST_F(ConflictPlacementTest, RepairUsesOnlyNodesWithoutAConflict) {
  report_.mutable_replica_problems()->add_conflicting_peers(4);
  failed_node_ = 3;
  EXPECT_THAT(PlanDestinations(), testing::ElementsAre(5));
}

TEST_F(ConflictPlacementTest, MoveThatPrecedesTheConflictIsRedirected) {
  pb::MapDelta delta;
  delta.set_version(2);
  pb::GroupRecord& group = *delta.add_changes()->mutable_group() = *map_.FindGroup(3);
  group.set_target_voters(2, 4);
  map_.ApplyDelta(delta);
  report_.mutable_replica_problems()->add_conflicting_peers(4);
  EXPECT_THAT(PlanDestinations(), testing::ElementsAre(5));
}

TEST_F(ConflictPlacementTest, NewShardWaitsIfItNeedsTheFailureDomainOfAConflictingNode) {
  pb::MapDelta delta;
  delta.set_version(2);
  for (const NodeId id : {3, 5, 6}) {
    pb::NodeRecord& node = *delta.add_changes()->mutable_node();
    node.set_id(id);
    node.set_up(true);
    node.set_failure_domain("domain-1");
  }
  map_.ApplyDelta(delta);
  report_.mutable_replica_problems()->add_conflicting_peers(4);
  EXPECT_FALSE(PlanDestinations().contains(4));
}

}  // namespace
}  // namespace ridgeway
