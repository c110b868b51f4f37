// Two histories of one group, each with a quorum, after a block-level rollback.

#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

// Nodes 1 and 2 are rolled back to the voters 1, 2 and 3. The current voters are 2, 3 and 4. The
// parameters are the numbers of commands of the intact history and of the fork.
class ForkTest : public HostTest, public testing::WithParamInterface<std::tuple<size_t, size_t>> {
 protected:
  void CreateFork() {
    RunFor(3s);
    const std::array images{GetDisk(1).CopyImage(), GetDisk(2).CopyImage()};
    const GroupHistory common_history = cluster.GetHistory(kGroup);
    ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
    ASSERT_TRUE(cluster.CommitCommands(kGroup, std::get<0>(GetParam())));
    for (const NodeId node : {1, 2}) cluster.GetMachine(node).LosePower();
    RunFor(3s);
    const GroupHistory intact_history = std::exchange(cluster.GetHistory(kGroup), common_history);
    cluster.GetNetwork().Partition(std::array{cluster.GetAddress(1), cluster.GetAddress(2)},
                                   std::array{cluster.GetAddress(3), cluster.GetAddress(4)});
    for (const NodeId node : {1, 2}) {
      GetDisk(node).RollBack(images[node - 1]);
      StartNode(node);
    }
    ASSERT_TRUE(cluster.CommitCommands(kGroup, std::get<1>(GetParam())));
    RunFor(1s);
    cluster.GetHistory(kGroup) = intact_history;
  }

  void ExpectSeparateHistories() {
    const LogIndex fork_commit_index = cluster.GetStatus(2, kGroup).commit_index;
    cluster.GetNetwork().Heal();
    RunFor(5s);
    const uint64_t term = cluster.GetStatus(3, kGroup).term;
    RunFor(15s);
    for (const NodeId node : {3, 4}) {
      EXPECT_TRUE(cluster.ConfirmRead(node, kGroup));
      EXPECT_FALSE(cluster.GetStatus(node, kGroup).has_diverged);
      EXPECT_EQ(cluster.GetStatus(node, kGroup).term, term);
    }
    EXPECT_NE(cluster.GetStatus(2, kGroup).term, term);
    EXPECT_GE(cluster.GetStatus(1, kGroup).commit_index, fork_commit_index);
    for (const NodeId node : {2, 3}) {
      EXPECT_FALSE(cluster.GetStatus(node, kGroup).conflicting_peers.empty());
    }

    for (const NodeId node : {1, 2}) cluster.GetMachine(node).Kill();
    EXPECT_TRUE(cluster.CommitCommands(kGroup, 5));
    RunFor(11s);
    EXPECT_THAT(cluster.GetStatus(3, kGroup).conflicting_peers, testing::IsEmpty());
  }
};

TEST_P(ForkTest, IntactQuorumKeepsServing) {
  ASSERT_NO_FATAL_FAILURE(CreateFork());
  ExpectSeparateHistories();
}

TEST_P(ForkTest, IntactQuorumElectsALeaderBesideTheFork) {
  ASSERT_NO_FATAL_FAILURE(CreateFork());
  for (const NodeId node : {3, 4}) {
    cluster.GetMachine(node).Kill();
    StartNode(node);
  }
  ExpectSeparateHistories();
}

// A log of 2,000 commands is compacted.
INSTANTIATE_TEST_SUITE_P(CommandCounts, ForkTest,
                         testing::Combine(testing::Values(5, 100, 2000),
                                          testing::Values(1, 50, 2500)));

}  // namespace
}  // namespace ridgeway::raft
