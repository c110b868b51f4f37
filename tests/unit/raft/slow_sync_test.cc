#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

class SlowSyncTest : public HostTest {
 protected:
  void SlowDownDisks(Duration latency) {
    for (NodeId node = 1; node <= 4; ++node) {
      GetDisk(node).GetConditions() = {.min_latency = latency, .max_latency = latency + 10ms};
    }
    for (int count = 0; count < 5; ++count) ASSERT_TRUE(cluster.CommitCommands(kGroup, 1, 30s));
  }

  void KillLeaderWithOneSlowVoter(Duration latency) {
    GetDisk(2).GetConditions() = {.min_latency = latency, .max_latency = latency};
    for (int count = 0; count < 5; ++count) {
      RunFor(1s);
      ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
    }
    Isolate(2);  // Its shorter log rules it out as a candidate.
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
    cluster.GetMachine(1).Kill();
    cluster.GetNetwork().Heal();
  }
};

TEST_F(SlowSyncTest, LeaderHandsOverDuringWrites) {
  SlowDownDisks(100ms);
  const NodeId leader = cluster.FindLeader(kGroup);
  std::vector<NodeId> target{1, 2, 3, 4};
  std::erase(target, leader);
  for (int count = 0; count < 1000 && cluster.FindGroup(leader, kGroup) != nullptr; ++count) {
    if (const NodeId node = cluster.FindLeader(kGroup); node != kNoNode) {
      cluster.FindStateMachine(node, kGroup)->Propose(cluster.MakeCommand());
      cluster.FindGroup(node, kGroup)->StepTowardVoters(target, {});
    }
    RunFor(10ms);
  }
  EXPECT_EQ(cluster.FindGroup(leader, kGroup), nullptr);
}

TEST_F(SlowSyncTest, LeaderWithALongRoundTripLeavesDuringWrites) {
  for (Duration delay = 50ms; delay <= 400ms; delay += 50ms) {
    cluster.GetNetwork().SetInboundDelay(cluster.GetAddress(1), delay);
    RunFor(500ms);
  }
  ASSERT_EQ(cluster.FindLeader(kGroup), 1);
  for (int count = 0; count < 1000 && cluster.FindLeader(kGroup) == 1; ++count) {
    cluster.FindStateMachine(1, kGroup)->Propose(cluster.MakeCommand());
    cluster.FindGroup(1, kGroup)->StepTowardVoters({2, 3, 4}, {});
    RunFor(10ms);
  }
  EXPECT_NE(cluster.FindLeader(kGroup), 1);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

TEST_F(SlowSyncTest, FailoverTakesOneTerm) {
  SlowDownDisks(300ms);
  const NodeId leader = cluster.FindLeader(kGroup);
  ASSERT_NE(leader, kNoNode);
  const uint64_t term = cluster.GetStatus(leader, kGroup).term;
  cluster.GetMachine(leader).Kill();
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1, 4s));
  EXPECT_EQ(cluster.GetStatus(cluster.FindLeader(kGroup), kGroup).term, term + 1);
}

TEST_F(SlowSyncTest, FastCandidateWinsItsFirstTermWithASlowVoter) {
  KillLeaderWithOneSlowVoter(1200ms);
  const uint64_t term = cluster.GetStatus(3, kGroup).term;
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1, 15s));
  EXPECT_EQ(cluster.GetStatus(3, kGroup).term, term + 1);
}

TEST_F(SlowSyncTest, VoteMayOutlastTheLongestCampaign) {
  KillLeaderWithOneSlowVoter(5s);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 300s));
}

TEST_F(SlowSyncTest, FailedTransferHoldsCommandsForAtMostThreeSeconds) {
  SlowDownDisks(2s);
  RunFor(20s);
  for (NodeId node = 1; node <= 3; ++node) GetDisk(node).GetConditions() = {};
  RunFor(10s);
  const NodeId leader = cluster.FindLeader(kGroup);
  ASSERT_NE(leader, kNoNode);
  const NodeId target = leader % 3 + 1;
  cluster.FindGroup(leader, kGroup)->TransferLeadership(target);
  cluster.GetMachine(target).Kill();
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 3500ms));
}

}  // namespace
}  // namespace ridgeway::raft
