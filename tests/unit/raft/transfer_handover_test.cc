// Changes of the leader while node 4, a learner, receives a snapshot slowly.

#include <gtest/gtest-spi.h>

#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

// One of CheckedMachine's 20 blocks in each second.
Options MakeSlowTransferOptions() {
  Options options = MakeSmallLogOptions();
  options.snapshot_bytes_per_second = 8;
  return options;
}

class TransferHandoverTest : public HostTest {
 protected:
  TransferHandoverTest() : HostTest(MakeSlowTransferOptions()) {}

  // Stops after a quarter of the transfer. A later snapshot has a higher index.
  void SetUp() override {
    HostTest::SetUp();
    WriteUntilCompacted();
    first_index_ = cluster.GetStatus(1, kGroup).applied_index;
    cluster.GetNetwork().SetFilter([this](const simulation::Message& message) {
      if (message.kind == simulation::MessageKind::kBulkPeer &&
          message.source == cluster.GetAddress(4)) {
        ++reply_counts_[message.destination];
      }
      return true;
    });
    ASSERT_FALSE(cluster.ChangeVoters(kGroup, {1, 2, 3, 4}, 10ms));
    ASSERT_TRUE(cluster.GetSimulator().RunUntil([&] { return GetReplyCount(1) >= 6; }, 20s));
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 3));
  }

  size_t GetReplyCount(NodeId sender) { return reply_counts_[cluster.GetAddress(sender)]; }

  void HandOver(NodeId leader) {
    cluster.FindGroup(leader, kGroup)->TransferLeadership(kNoNode);
    RunFor(100ms);
    ASSERT_THAT(cluster.FindLeader(kGroup), testing::Not(testing::AnyOf(leader, kNoNode)));
  }

  // Returns the index of the snapshot from which node 4 has become a voter.
  LogIndex FinishRebuild() {
    EXPECT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 3, 4}, 40s));
    RunFor(40s);  // A redundant transfer would end.
    EXPECT_TRUE(cluster.ConfirmRead(4, kGroup));
    EXPECT_EQ(cluster.GetStatus(4, kGroup).snapshot_count, 1);
    return cluster.GetStatus(4, kGroup).snapshot_index;
  }

  LogIndex first_index_ = 0;  // Of the snapshot that node 1 is sending.

 private:
  std::map<Address, size_t> reply_counts_;
};

TEST_F(TransferHandoverTest, RequestedHandoverIsRefusedUntilTheTransferEnds) {
  cluster.FindGroup(1, kGroup)->TransferLeadership(2);
  RunFor(100ms);
  EXPECT_EQ(cluster.FindLeader(kGroup), 1);
  EXPECT_EQ(FinishRebuild(), first_index_);
  cluster.FindGroup(1, kGroup)->TransferLeadership(2);
  RunFor(100ms);
  EXPECT_EQ(cluster.FindLeader(kGroup), 2);
}

TEST_F(TransferHandoverTest, SenderThatIsElectedAgainContinues) {
  const uint64_t term = cluster.GetStatus(1, kGroup).term;
  for (const NodeId node : {2, 3}) cluster.GetMachine(node).Kill();
  cluster.FindStateMachine(1, kGroup)->Propose(
      cluster.MakeCommand());  // Makes its log the longest.
  ASSERT_TRUE(
      cluster.GetSimulator().RunUntil([&] { return cluster.FindLeader(kGroup) == kNoNode; }, 3s));
  StartNode(2);
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
  StartNode(3);
  ASSERT_EQ(cluster.FindLeader(kGroup), 1);
  ASSERT_GT(cluster.GetStatus(1, kGroup).term, term);
  ASSERT_EQ(cluster.GetStatus(4, kGroup).snapshot_count, 0);
  EXPECT_EQ(FinishRebuild(), first_index_);
}

TEST_F(TransferHandoverTest, FormerLeaderFinishesItsTransfer) {
  HandOver(1);
  EXPECT_EQ(FinishRebuild(), first_index_);
}

TEST_F(TransferHandoverTest, TransferSurvivesAnElectionEveryHalfSecond) {
  for (int count = 0; count < 40; ++count) {
    HandOver(cluster.FindLeader(kGroup));
    RunFor(400ms);
  }
  EXPECT_EQ(cluster.GetStatus(4, kGroup).snapshot_index, first_index_);
}

TEST_F(TransferHandoverTest, NewLeaderReplacesTheTransferOfADeadSender) {
  cluster.GetMachine(1).Kill();
  EXPECT_TRUE(
      cluster.GetSimulator().RunUntil([&] { return GetReplyCount(2) + GetReplyCount(3) > 0; }, 4s));
  EXPECT_GT(FinishRebuild(), first_index_);
}

TEST_F(TransferHandoverTest, NewLeaderReplacesATransferThatItsLogDoesNotContinue) {
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1000));
  RunFor(200ms);
  for (const NodeId node : {2, 3}) {
    ASSERT_GT(cluster.GetStatus(node, kGroup).snapshot_index, first_index_);
  }
  HandOver(1);
  EXPECT_GT(FinishRebuild(), first_index_);
}

// A known issue: a follower does not know of the transfer, and keeps no entries for it.
TEST_F(TransferHandoverTest, KnownIssueTransferSurvivesAHandoverAfterWrites) {
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1000));
  RunFor(200ms);
  HandOver(1);
  const LogIndex snapshot_index = FinishRebuild();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(snapshot_index, first_index_), "first_index_");
}

TEST_F(TransferHandoverTest, FormerLeaderWithALastingFaultLeavesTheTransferToTheNewOne) {
  cluster.FindHost(1)->SetAvoidsLeadership(true);
  RunFor(10s);
  EXPECT_EQ(GetReplyCount(2) + GetReplyCount(3), 0);
  ASSERT_EQ(cluster.GetStatus(4, kGroup).snapshot_count, 0);
  EXPECT_GT(FinishRebuild(), first_index_);
}

}  // namespace
}  // namespace ridgeway::raft
