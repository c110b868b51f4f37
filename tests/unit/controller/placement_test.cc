#include "controller/placement.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>
#include <span>

namespace ridgeway {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

// A cluster in which every planned action completes at once.
class PlacementTest : public testing::Test {
 protected:
  PlacementTest() {
    input_.is_stable = true;
    input_.groups.push_back({.target_voters = {1}, .voters = {1}, .has_leader = true});
  }

  // With a `domain_count` of 0, each node has its own failure domain.
  void AddNodes(size_t count, size_t domain_count = 0) {
    for (size_t index = 0; index < count; ++index) {
      const auto id = static_cast<NodeId>(input_.nodes.size() + 1);
      input_.nodes.push_back({id, std::to_string(domain_count == 0 ? id : id % domain_count)});
    }
  }

  PlacementNode& GetNode(NodeId id) { return input_.nodes.at(id - 1); }

  void SetDomainCondition(const std::string& domain, NodeCondition condition) {
    for (PlacementNode& node : input_.nodes) {
      if (node.failure_domain == domain) node.condition = condition;
    }
  }

  // Returns the number of actions.
  size_t RunUntilQuiet() {
    size_t action_count = 0;
    for (int round = 0; round < 1000; ++round) {
      const std::vector<PlacementAction> actions = PlanPlacement(input_);
      if (actions.empty()) return action_count;
      action_count += actions.size();
      for (const PlacementAction& action : actions) {
        EXPECT_THAT(action.reason, Not(IsEmpty()));
        if (action.group == input_.groups.size()) input_.groups.push_back({.id = action.group});
        PlacementGroup& group = input_.groups.at(action.group);
        group.voters = group.target_voters = action.voters;
        group.preferred_leader = action.preferred_leader;
        group.has_leader = true;
      }
    }
    ADD_FAILURE() << "the planner keeps moving replicas";
    return action_count;
  }

  std::vector<NodeId> GetAllVoters() const {
    std::vector<NodeId> voters;
    for (const PlacementGroup& group : input_.groups) {
      voters.insert(voters.end(), group.voters.begin(), group.voters.end());
    }
    return voters;
  }

  void ExpectDistinctDomains() {
    for (const PlacementGroup& group : input_.groups) {
      std::set<std::string> domains;
      for (const NodeId voter : group.voters) domains.insert(GetNode(voter).failure_domain);
      EXPECT_EQ(domains.size(), group.voters.size()) << "group " << group.id;
    }
  }

  void ExpectEvenSpread(int max_difference = 1) {
    std::map<NodeId, int> replica_counts;
    std::map<NodeId, int> leader_counts;
    for (const PlacementGroup& group : input_.groups) {
      if (group.id == kControllerGroup) continue;
      EXPECT_THAT(group.voters, Contains(group.preferred_leader));
      ++leader_counts[group.preferred_leader];
      for (const NodeId voter : group.voters) ++replica_counts[voter];
    }
    for (auto* counts : {&replica_counts, &leader_counts}) {
      std::set<int> values;
      for (const PlacementNode& node : input_.nodes) {
        if (node.condition == NodeCondition::kAvailable) values.insert((*counts)[node.id]);
      }
      EXPECT_LE(*values.rbegin() - *values.begin(), max_difference);
    }
  }

  PlacementInput input_;
};

// Four racks of two hosts with two nodes each. The nodes of a host have consecutive ids.
class HostPlacementTest : public PlacementTest {
 protected:
  void FormCluster(uint32_t replica_count, bool knows_hosts = true) {
    input_.replica_count = replica_count;
    input_.initial_node_count = 16;
    for (NodeId id = 1; id <= 16; ++id) input_.nodes.push_back({id, std::to_string((id - 1) / 4)});
    if (knows_hosts) AssignHosts();
    RunUntilQuiet();
  }

  void AssignHosts() {
    for (PlacementNode& node : input_.nodes) node.host_index = (node.id - 1) / 2;
  }

  size_t CountGroupsWithASharedHost() const {
    return std::ranges::count_if(input_.groups, [](const PlacementGroup& group) {
      std::set<NodeId> hosts;
      for (const NodeId voter : group.voters) hosts.insert((voter - 1) / 2);
      return hosts.size() < group.voters.size();
    });
  }
};

TEST_F(HostPlacementTest, NewGroupsHaveOneReplicaOnEachHost) {
  FormCluster(/*replica_count=*/5);
  EXPECT_EQ(CountGroupsWithASharedHost(), 0);
  ExpectEvenSpread();
}

TEST_F(HostPlacementTest, PlacementThatIgnoredHostsConverges) {
  FormCluster(/*replica_count=*/5, /*knows_hosts=*/false);
  ASSERT_GT(CountGroupsWithASharedHost(), 0);
  AssignHosts();
  RunUntilQuiet();
  EXPECT_EQ(CountGroupsWithASharedHost(), 0);
  ExpectEvenSpread(/*max_difference=*/2);
}

TEST_F(HostPlacementTest, UnhealthyHostsAreEmptiedOneAtATime) {
  FormCluster(/*replica_count=*/3);
  for (const NodeId id : {1, 2, 5, 6}) GetNode(id).health = PlacementHealth::kReplaced;
  std::set<NodeId> source_hosts;
  for (const PlacementAction& action : PlanPlacement(input_)) {
    if (action.group == kControllerGroup) continue;
    for (const NodeId voter : input_.groups.at(action.group).voters) {
      if (std::ranges::count(action.voters, voter) == 0) source_hosts.insert((voter - 1) / 2);
    }
  }
  EXPECT_THAT(source_hosts, SizeIs(1));
  RunUntilQuiet();
  for (const NodeId id : {1, 2, 5, 6}) EXPECT_THAT(GetAllVoters(), Not(Contains(id)));
  ExpectDistinctDomains();
}

TEST_F(HostPlacementTest, UnhealthyNodeKeepsReplicasThatWouldFillAnother) {
  FormCluster(/*replica_count=*/3);
  for (PlacementNode& node : input_.nodes) {
    node.memory_limit_bytes = 1000;
    node.resident_bytes = 700;
  }
  for (PlacementGroup& group : input_.groups) group.memory_bytes = 150;
  GetNode(1).health = PlacementHealth::kReplaced;
  EXPECT_THAT(PlanPlacement(input_), IsEmpty());
}

TEST_F(HostPlacementTest, DownVoterIsReplacedAtOnceOnlyBesideAFaultyOne) {
  FormCluster(/*replica_count=*/3);
  const std::vector<NodeId> voters = input_.groups.at(1).voters;
  GetNode(voters[0]).condition = NodeCondition::kSuspect;
  GetNode(voters[0]).is_down = true;
  EXPECT_THAT(PlanPlacement(input_), IsEmpty());
  GetNode(voters[1]).health = PlacementHealth::kFaulty;
  RunUntilQuiet();
  EXPECT_THAT(input_.groups.at(1).voters, Not(Contains(voters[0])));
  EXPECT_THAT(input_.groups.at(1).voters, Contains(voters[1]));
}

TEST_F(PlacementTest, WaitsForTheInitialNodes) {
  input_.initial_node_count = 5;
  AddNodes(4);
  RunUntilQuiet();
  EXPECT_THAT(input_.groups, SizeIs(1));
  EXPECT_THAT(input_.groups[0].voters, SizeIs(3));
  AddNodes(1);
  RunUntilQuiet();
  EXPECT_THAT(input_.groups, SizeIs(6));
}

TEST_F(PlacementTest, DrainingVotersStayIfTheirReplacementsAreRemoved) {
  AddNodes(3);
  RunUntilQuiet();
  AddNodes(2);
  for (const NodeId node : {2, 3}) GetNode(node).condition = NodeCondition::kDraining;
  for (const NodeId node : {4, 5}) GetNode(node).condition = NodeCondition::kRemoved;
  for (PlacementGroup& group : input_.groups) group.target_voters = {1, 4, 5};
  for (int round = 0; round < 5; ++round) {
    for (const PlacementAction& action : PlanPlacement(input_)) {
      input_.groups.at(action.group).target_voters = action.voters;
    }
  }
  for (const PlacementGroup& group : input_.groups) {
    EXPECT_THAT(group.target_voters, testing::ElementsAre(1, 2, 3));
  }
}

TEST_F(PlacementTest, ShardsOfALeaderShareAFollowerAsTheNamespaceGrows) {
  const PlacementInput empty_input = input_;
  size_t leader_count = 0;
  size_t sharing_count = 0;
  for (const auto& [node_count, domain_count] : {std::pair(16, 1), {16, 0}, {24, 3}, {48, 12}}) {
    input_ = empty_input;
    AddNodes(node_count, domain_count);
    for (int step = 0; step < 5; ++step) {
      RunUntilQuiet();
      for (PlacementGroup& group : input_.groups) group.entry_count = 32'000'000;
    }
    ExpectEvenSpread(2);
    if (domain_count != 1) ExpectDistinctDomains();
    std::map<NodeId, std::map<NodeId, int>> shard_counts;  // By leader and voter.
    for (const PlacementGroup& shard : std::span(input_.groups).subspan(1)) {
      for (const NodeId voter : shard.voters) ++shard_counts[shard.preferred_leader][voter];
    }
    for (const auto& [leader, counts] : shard_counts) {
      ++leader_count;
      const int led_count = counts.at(leader);
      const auto has_all = [led_count](const auto& entry) { return entry.second == led_count; };
      if (std::ranges::count_if(counts, has_all) >= 2) ++sharing_count;
    }
  }
  EXPECT_GE(sharing_count, leader_count * 9 / 10);
}

TEST_F(PlacementTest, CreatesTheFirstShardsOnlyOnceEveryNodeHasReported) {
  AddNodes(12);
  for (NodeId node = 5; node <= 12; ++node) GetNode(node).condition = NodeCondition::kSuspect;
  RunUntilQuiet();
  EXPECT_THAT(input_.groups, SizeIs(1));
  for (PlacementNode& node : input_.nodes) node.condition = NodeCondition::kAvailable;
  EXPECT_EQ(RunUntilQuiet(), 12);
  ExpectEvenSpread(0);
}

TEST_F(PlacementTest, SpreadsANewClusterOverDomains) {
  AddNodes(48, 4);
  RunUntilQuiet();
  EXPECT_THAT(input_.groups, SizeIs(49));
  EXPECT_THAT(input_.groups[0].voters, SizeIs(5));
  input_.groups.erase(input_.groups.begin());  // Five voters do not fit four domains.
  ExpectDistinctDomains();
  ExpectEvenSpread();
}

TEST_F(PlacementTest, NewClusterIsEvenAndNoShardSharesTheControllersMajority) {
  for (uint32_t node_count = 9; node_count < 32; ++node_count) {
    input_ = {.groups = {{.target_voters = {1, 2, 3}, .voters = {1, 2, 3}, .has_leader = true}},
              .is_stable = true};
    AddNodes(node_count);
    EXPECT_EQ(RunUntilQuiet(), node_count);
    ExpectEvenSpread(0);
    for (ShardId shard = 1; shard <= node_count; ++shard) {
      EXPECT_GT(input_.groups[shard].voters[1], 3);
    }
  }
}

TEST_F(PlacementTest, GrowsFromOneNode) {
  for (size_t node_count = 1; node_count <= 12; ++node_count) {
    AddNodes(1);
    RunUntilQuiet();
    ASSERT_THAT(input_.groups, SizeIs(node_count + 1));
    for (const PlacementGroup& group : input_.groups) {
      EXPECT_THAT(group.voters, SizeIs(std::min<size_t>(node_count, 3)));
    }
    ExpectEvenSpread();
  }
}

TEST_F(PlacementTest, SeparatesReplicasOnceThereAreEnoughDomains) {
  AddNodes(3, 1);
  RunUntilQuiet();
  AddNodes(2);
  RunUntilQuiet();
  ExpectDistinctDomains();
}

TEST_F(PlacementTest, ReplacesAFailedNodeButNotASuspectOne) {
  AddNodes(6);
  RunUntilQuiet();
  GetNode(2).condition = NodeCondition::kSuspect;
  EXPECT_EQ(RunUntilQuiet(), 0);
  GetNode(2).condition = NodeCondition::kFailed;
  RunUntilQuiet();
  EXPECT_THAT(GetAllVoters(), Not(Contains(2)));
  EXPECT_THAT(GetAllVoters(), SizeIs(7 * 3));
  ExpectEvenSpread();
}

TEST_F(PlacementTest, KeepsAReplicaThatNoNodeCanTake) {
  AddNodes(3);
  RunUntilQuiet();
  for (const NodeCondition condition : {NodeCondition::kFailed, NodeCondition::kDraining}) {
    GetNode(3).condition = condition;
    RunUntilQuiet();
    for (const PlacementGroup& group : input_.groups) EXPECT_THAT(group.voters, Contains(3));
  }
}

TEST_F(PlacementTest, KeepsTheReplicasOfADomainThatMayReturn) {
  for (const uint32_t replica_count : {3, 5}) {
    input_ = {.groups = {{.target_voters = {1}, .voters = {1}, .has_leader = true}},
              .replica_count = replica_count,
              .is_stable = true};
    AddNodes(size_t{12} * replica_count, replica_count);
    RunUntilQuiet();
    for (const NodeCondition condition : {NodeCondition::kFailed, NodeCondition::kDraining}) {
      SetDomainCondition("0", condition);
      EXPECT_EQ(RunUntilQuiet(), 0);
    }
  }
}

TEST_F(PlacementTest, RebuildsInTheSameDomainOrInAFreeOne) {
  AddNodes(6, 3);
  RunUntilQuiet();
  GetNode(3).condition = NodeCondition::kFailed;
  RunUntilQuiet();
  EXPECT_THAT(GetAllVoters(), Not(Contains(3)));
  GetNode(6).condition = NodeCondition::kFailed;
  AddNodes(1);
  RunUntilQuiet();
  EXPECT_THAT(GetAllVoters(), Not(Contains(6)));
  ExpectDistinctDomains();
}

TEST_F(PlacementTest, DoesNotRebalanceAGroupThatWaitsForADomain) {
  AddNodes(6, 3);
  RunUntilQuiet();
  GetNode(1).condition = NodeCondition::kFailed;
  RunUntilQuiet();
  GetNode(1).condition = NodeCondition::kAvailable;
  SetDomainCondition("0", NodeCondition::kFailed);
  EXPECT_EQ(RunUntilQuiet(), 0);
  SetDomainCondition("0", NodeCondition::kAvailable);
  EXPECT_GT(RunUntilQuiet(), 0);
}

TEST_F(PlacementTest, WaitsForMemoryInTheOnlyFreeDomain) {
  AddNodes(6, 3);
  RunUntilQuiet();
  GetNode(3).condition = NodeCondition::kRemoved;
  GetNode(6).resident_bytes = GetNode(6).memory_limit_bytes = 1000;
  RunUntilQuiet();
  ExpectDistinctDomains();
  GetNode(6).resident_bytes = 0;
  RunUntilQuiet();
  EXPECT_THAT(GetAllVoters(), SizeIs(7 * 3));
}

TEST_F(PlacementTest, SharesDomainsOnlyOnceEveryNodeOfTheLostOneIsRemoved) {
  AddNodes(6, 3);
  RunUntilQuiet();
  GetNode(3).condition = NodeCondition::kRemoved;
  GetNode(6).condition = NodeCondition::kFailed;
  RunUntilQuiet();
  ExpectDistinctDomains();
  GetNode(6).condition = NodeCondition::kRemoved;
  RunUntilQuiet();
  EXPECT_THAT(GetAllVoters(), testing::AllOf(SizeIs(7 * 3), Not(Contains(3)), Not(Contains(6))));
}

TEST_F(PlacementTest, CreatesNoShardUntilItsLastDomainReturns) {
  AddNodes(6, 3);
  RunUntilQuiet();
  SetDomainCondition("0", NodeCondition::kFailed);
  AddNodes(2, 3);
  RunUntilQuiet();
  EXPECT_THAT(input_.groups, SizeIs(7));
  ExpectDistinctDomains();
  SetDomainCondition("0", NodeCondition::kAvailable);
  RunUntilQuiet();
  EXPECT_THAT(GetAllVoters(), SizeIs(9 * 3));
  ExpectDistinctDomains();
}

TEST_F(PlacementTest, SeparatesReplicasWhenTheirMissingDomainReturns) {
  AddNodes(4, 2);
  RunUntilQuiet();
  AddNodes(1);
  GetNode(5).condition = NodeCondition::kFailed;
  EXPECT_EQ(RunUntilQuiet(), 0);
  GetNode(5).condition = NodeCondition::kAvailable;
  RunUntilQuiet();
  ExpectDistinctDomains();
}

TEST_F(PlacementTest, ControllerDoesNotGrowIntoAMajorityInOneDomain) {
  AddNodes(2);
  AddNodes(38, 1);
  RunUntilQuiet();
  ExpectDistinctDomains();
}

TEST_F(PlacementTest, ExtraVotersOfTheControllerDoNotBlockTheDrainOfADomain) {
  AddNodes(50, 5);
  RunUntilQuiet();
  SetDomainCondition("0", NodeCondition::kDraining);
  RunUntilQuiet();
  for (const NodeId voter : GetAllVoters()) EXPECT_NE(GetNode(voter).failure_domain, "0");
}

TEST_F(PlacementTest, LeavesALeaderlessGroupAlone) {
  AddNodes(5);
  RunUntilQuiet();
  for (PlacementGroup& group : input_.groups) group.has_leader = false;
  GetNode(1).condition = NodeCondition::kFailed;
  EXPECT_THAT(PlanPlacement(input_), IsEmpty());
}

TEST_F(PlacementTest, RebalancesOnlyAStableCluster) {
  AddNodes(4);
  RunUntilQuiet();
  input_.is_stable = false;
  AddNodes(1);
  EXPECT_EQ(RunUntilQuiet(), 1);  // The new node's shard.
  input_.is_stable = true;
  EXPECT_GT(RunUntilQuiet(), 0);
  ExpectEvenSpread();
}

TEST_F(PlacementTest, AddsAShardForEachNodeOnlyWhenNoneHasRoom) {
  AddNodes(3);
  RunUntilQuiet();
  input_.groups[1].entry_count = 36'000'000;
  EXPECT_EQ(RunUntilQuiet(), 0);
  input_.groups[2].entry_count = input_.groups[3].entry_count = 29'000'000;
  EXPECT_EQ(RunUntilQuiet(), 0);
  input_.groups[2].entry_count = input_.groups[3].entry_count = 30'000'000;
  EXPECT_EQ(RunUntilQuiet(), 3);
  EXPECT_THAT(input_.groups, SizeIs(7));
}

// During an import, the old shards gain entries as fast as they hand them to the new ones.
TEST_F(PlacementTest, AddsNoShardWhileTheNewOnesAreFilled) {
  AddNodes(3);
  RunUntilQuiet();
  for (size_t index = 1; index <= 3; ++index) input_.groups[index].entry_count = 33'000'000;
  ASSERT_EQ(RunUntilQuiet(), 3);
  for (size_t index = 4; index <= 6; ++index) input_.groups[index].entry_count = 20'000'000;
  EXPECT_EQ(RunUntilQuiet(), 0);
}

TEST_F(PlacementTest, MovesAReplicaOffANodeThatIsShortOfMemory) {
  AddNodes(5);
  RunUntilQuiet();
  for (PlacementNode& node : input_.nodes) {
    node.memory_limit_bytes = 1000;
    node.resident_bytes = 300;
  }
  for (PlacementGroup& group : input_.groups) group.memory_bytes = 100;
  GetNode(4).resident_bytes = 700;
  EXPECT_THAT(PlanPlacement(input_), IsEmpty());
  GetNode(4).resident_bytes = 800;
  const std::vector<PlacementAction> actions = PlanPlacement(input_);
  ASSERT_THAT(actions, SizeIs(1));
  EXPECT_THAT(input_.groups[actions[0].group].voters, Contains(4));
  EXPECT_THAT(actions[0].voters, Not(Contains(4)));
}

TEST_F(PlacementTest, ConvergesAfterRandomChanges) {
  std::mt19937 random(1);
  AddNodes(8);
  for (int step = 0; step < 60; ++step) {
    RunUntilQuiet();
    ExpectDistinctDomains();
    for (const NodeId voter : GetAllVoters()) {
      ASSERT_EQ(GetNode(voter).condition, NodeCondition::kAvailable);
    }
    AddNodes(1);
    input_.nodes[random() % (input_.nodes.size() - 1)].condition = std::array{
        NodeCondition::kFailed, NodeCondition::kDraining, NodeCondition::kRemoved}[random() % 3];
  }
}

}  // namespace
}  // namespace ridgeway
