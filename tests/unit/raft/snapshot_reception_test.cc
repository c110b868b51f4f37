// The memory of a snapshot that arrives while its receiver has applied no entry. CheckedMachine
// reports a loader that is installed over a state with commands, since memory has then held both.

#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

using SnapshotReceptionTest = HostTest;

// Each read of the slow disk lasts for several offers of the leader, so one of them arrives after
// the search for a snapshot file and before the first replayed entry.
TEST_F(SnapshotReceptionTest, OfferBeforeTheReplayBuildsNoSecondState) {
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 100));
  RunFor(500ms);
  ASSERT_EQ(cluster.GetStatus(3, kGroup).snapshot_index, 0);
  cluster.GetMachine(3).Kill();
  RunFor(5s);
  WriteUntilCompacted();

  GetDisk(3).GetConditions() = {.min_latency = 1s, .max_latency = 1s};
  StartNode(3);
  ASSERT_TRUE(cluster.GetSimulator().RunUntil(
      [&] { return cluster.GetStatus(3, kGroup).applied_index > 0; }, 20s));
  ASSERT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 0);
  GetDisk(3).GetConditions() = {};
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 1);
  EXPECT_THAT(cluster.GetHistory(kGroup).violations, testing::IsEmpty());
}

// The loaded blocks are resident, so the node has too little memory for the new leader's snapshot
// for as long as the reception lasts.
TEST_F(SnapshotReceptionTest, StalledReceptionFreesItsMemoryForARefusedOffer) {
  WriteUntilCompacted();
  cluster.FindStateMachine(1, kGroup)->SetEstimatedBytes(1000);
  for (const NodeId node : {2, 3}) cluster.FindStateMachine(node, kGroup)->SetEstimatedBytes(1001);
  ASSERT_FALSE(cluster.ChangeVoters(kGroup, {1, 2, 3, 4}, 1ms));
  Host& receiver = *cluster.FindHost(4);
  ASSERT_TRUE(cluster.GetSimulator().RunUntil(
      [&] { return receiver.GetReservedStateBytes() == 1000; }, 5s));
  cluster.GetMachine(1).Kill();

  receiver.LimitStateBytes(500);
  ASSERT_TRUE(
      cluster.GetSimulator().RunUntil([&] { return receiver.GetReservedStateBytes() == 0; }, 5s));
  receiver.LimitStateBytes(2000);
  EXPECT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  EXPECT_TRUE(cluster.ConfirmRead(4, kGroup));
}

}  // namespace
}  // namespace ridgeway::raft
