// The repair of a damaged snapshot in a group that has no leader.

#include <gtest/gtest-spi.h>

#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

class SnapshotRepairTest : public HostTest {
 protected:
  // Stops all nodes. Node 3 then has the shortest log, and the only intact snapshot.
  void SetUp() override {
    HostTest::SetUp();
    WriteUntilCompacted();
    cluster.GetMachine(3).Kill();
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
    for (const NodeId node : {1, 2}) {
      cluster.GetMachine(node).Kill();
      ASSERT_TRUE(GetDisk(node).FlipRandomBit("snapshot-"));
    }
  }
};

TEST_F(SnapshotRepairTest, ReplicaWithTheLongestLogFetchesASnapshotFromAFollower) {
  for (const NodeId node : {2, 3}) StartNode(node);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
}

TEST_F(SnapshotRepairTest, RepairDoesNotWaitForALeaderToShrinkTheState) {
  for (const NodeId node : {2, 3}) StartNode(node);
  cluster.FindStateMachine(3, kGroup)->SetEstimatedBytes(1000);
  cluster.FindHost(2)->LimitStateBytes(999);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

TEST_F(SnapshotRepairTest, OneIntactSnapshotRepairsBothOthers) {
  for (const NodeId node : {1, 2, 3}) StartNode(node);
  for (const NodeId node : {1, 2, 3}) EXPECT_TRUE(cluster.ConfirmRead(node, kGroup));
}

class InterruptedSnapshotRepairTest : public HostTest {
 protected:
  // Leaves only node 2 running, with the start of a snapshot. Node 3 has a shorter log.
  void SetUp() override {
    HostTest::SetUp();
    WriteUntilCompacted();
    cluster.GetMachine(3).Kill();
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
    cluster.GetMachine(2).Kill();
    ASSERT_TRUE(GetDisk(2).FlipRandomBit("snapshot-"));
    constexpr uint64_t kStateBytes = 1 << 20;
    cluster.FindStateMachine(1, kGroup)->SetEstimatedBytes(kStateBytes);
    StartNode(2);
    ASSERT_TRUE(cluster.GetSimulator().RunUntil(
        [&] { return cluster.FindHost(2)->GetReservedStateBytes() == kStateBytes; }, 5s));
    cluster.GetMachine(1).Kill();
  }
};

TEST_F(InterruptedSnapshotRepairTest, ReplicaAsksAnotherPeerAfterItsSenderHasFailed) {
  StartNode(3);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 10s));
}

// A known issue: unanswered requests double the stall timeout too.
TEST_F(InterruptedSnapshotRepairTest, KnownIssueReplicaAsksAPeerSoonAfterItsReturn) {
  RunFor(35s);
  StartNode(3);
  const bool has_committed = cluster.CommitCommands(kGroup, 1, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_committed), "has_committed");
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 30s));
}

// One of CheckedMachine's blocks in 2.7 s, so the reception counts as stalled after each of them.
Options MakeStallingTransferOptions() {
  Options options = MakeSmallLogOptions();
  options.snapshot_bytes_per_second = 3;
  return options;
}

class SlowSnapshotRepairTest : public HostTest {
 protected:
  SlowSnapshotRepairTest() : HostTest(MakeStallingTransferOptions()) {}
};

TEST_F(SlowSnapshotRepairTest, TwoSendersDoNotCancelEachOtherForEver) {
  WriteUntilCompacted();
  for (const NodeId node : {2, 3}) cluster.GetMachine(node).Kill();
  ASSERT_TRUE(cluster.FindStateMachine(1, kGroup)->Propose(cluster.MakeCommand()));
  RunFor(100ms);  // Node 1 stores the longest log.
  cluster.GetMachine(1).Kill();
  ASSERT_TRUE(GetDisk(1).FlipRandomBit("snapshot-"));
  cluster.GetNetwork().BlockOneWay(cluster.GetAddress(2), cluster.GetAddress(3));
  cluster.GetNetwork().BlockOneWay(cluster.GetAddress(3), cluster.GetAddress(2));
  for (const NodeId node : {1, 2, 3}) StartNode(node);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 90s));
  EXPECT_EQ(cluster.FindLeader(kGroup), 1);
}

}  // namespace
}  // namespace ridgeway::raft
