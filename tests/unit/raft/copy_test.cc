// Data directories whose files are copies. A copy never verifies another one.

#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

class CopyTest : public HostTest {
 protected:
  void SaveImages(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) images_[node] = GetDisk(node).CopyImage();
  }

  void RestartFromImages() {
    for (const auto& [node, image] : images_) {
      cluster.GetMachine(node).Kill();
      GetDisk(node).RestoreCopy(image);
    }
    for (const auto& [node, image] : std::exchange(images_, {})) StartNode(node);
  }

  void MoveNodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster.GetMachine(node).Kill();
    SaveImages(nodes);
    RestartFromImages();
  }

  void AcceptAndRestart(NodeId node) {
    cluster.GetMachine(node).Kill();
    cluster.AcceptCopy(node);
    StartNode(node);
  }

  void ExpectBlockedCopy(NodeId node) {
    EXPECT_FALSE(cluster.ConfirmRead(node, kGroup, 20s));
    EXPECT_TRUE(cluster.GetStatus(node, kGroup).is_blocked_as_copy);
  }

  std::map<NodeId, simulation::DiskImage> images_;
};

TEST_F(CopyTest, CopiesOfAllVotersWaitUntilAMajorityIsAccepted) {
  MoveNodes({1, 2, 3});
  ExpectBlockedCopy(3);
  AcceptAndRestart(1);
  ExpectBlockedCopy(3);
  AcceptAndRestart(2);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
  EXPECT_FALSE(cluster.GetStatus(3, kGroup).is_blocked_as_copy);
}

TEST_F(CopyTest, AcceptedMajorityNeedsNoOtherVoter) {
  cluster.GetMachine(3).Kill();
  MoveNodes({1, 2});
  for (const NodeId node : {1, 2}) AcceptAndRestart(node);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

// Different entries of one term would compare as equal when the two histories meet.
TEST_F(CopyTest, AcceptedCopiesSkipTheForgottenTerms) {
  for (const std::vector<NodeId>& voters : {std::vector<NodeId>{1, 2, 3}, {1}}) {
    ASSERT_TRUE(cluster.ChangeVoters(kGroup, voters));
    RunFor(1s);
    SaveImages(voters);
    const GroupHistory copied_history = cluster.GetHistory(kGroup);
    for (int restart_count = 0; restart_count < 3; ++restart_count) {
      for (const NodeId node : voters) cluster.GetMachine(node).Kill();
      for (const NodeId node : voters) StartNode(node);
      ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
      RunFor(1s);
    }
    const uint64_t forgotten_term = cluster.FindGroup(1, kGroup)->GetTerm();
    RestartFromImages();
    cluster.GetHistory(kGroup) = copied_history;
    for (const NodeId node : voters) AcceptAndRestart(node);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
    ASSERT_TRUE(cluster.ConfirmRead(1, kGroup));
    EXPECT_GT(cluster.FindGroup(1, kGroup)->GetTerm(), forgotten_term);
  }
}

TEST_F(CopyTest, LaggingVoterDoesNotVerifyTwoCopies) {
  cluster.GetMachine(3).Kill();
  SaveImages({1, 2});
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
  RestartFromImages();
  StartNode(3);
  ExpectBlockedCopy(1);
}

TEST_F(CopyTest, EachCopyOfTheOnlyVoterNeedsItsOwnAcceptance) {
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1}));
  for (int count = 0; count < 2; ++count) {
    RunFor(1s);
    MoveNodes({1});
    ExpectBlockedCopy(1);
    AcceptAndRestart(1);
    EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
  }
}

// No leader can exist before node 2 has recovered.
TEST_F(CopyTest, CopyAsksAnAcceptedPeerAgain) {
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2}));
  RunFor(1s);
  MoveNodes({1, 2});
  ExpectBlockedCopy(2);
  AcceptAndRestart(1);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

// Nodes 1 and 2 are a quorum of the joint membership.
TEST_F(CopyTest, HalfOfAJointMembershipDoesNotVerifyTheOtherHalf) {
  while (!cluster.GetStatus(4, kGroup).latest_membership.IsJoint()) {
    if (!cluster.GetStatus(1, kGroup).latest_membership.IsJoint()) {
      cluster.FindGroup(1, kGroup)->StepTowardVoters({1, 2, 4}, {});
    }
    RunFor(100ms);
  }
  for (const NodeId node : {3, 4}) cluster.GetMachine(node).Kill();
  SaveImages({1, 2});
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
  RestartFromImages();
  for (const NodeId node : {3, 4}) StartNode(node);
  ExpectBlockedCopy(1);
}

TEST_F(CopyTest, CopyWithoutAReplicaVerifiesNothing) {
  SaveImages({4});
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 4}));
  RunFor(1s);
  SaveImages({1});
  cluster.GetMachine(2).Kill();
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
  RestartFromImages();
  StartNode(2);
  ExpectBlockedCopy(1);
}

TEST_F(CopyTest, WitnessChecksAnAcceptedCopy) {
  GetDisk(2).RestoreCopy(CommitWithoutThirdNode());
  cluster.AcceptCopy(2);
  ExpectNoProgressUntilFirstNodeReturns();
}

TEST_F(CopyTest, AcceptanceDoesNotUndoAWitnessedRollback) {
  GetDisk(2).RestoreCopy(CommitWithoutThirdNode());
  StartNode(2);
  RunFor(3s);
  cluster.GetMachine(2).Kill();
  cluster.AcceptCopy(2);
  ExpectNoProgressUntilFirstNodeReturns();
}

TEST_F(CopyTest, NodesThatMovedOneAtATimeStartANewGroup) {
  for (const NodeId node : {1, 2, 3}) {
    MoveNodes({node});
    ASSERT_TRUE(cluster.ConfirmRead(node, kGroup));
    RunFor(100ms);
  }
  cluster.Bootstrap(kGroup + 1, {1, 2, 3});
  EXPECT_TRUE(cluster.CommitCommands(kGroup + 1, 1));
}

}  // namespace
}  // namespace ridgeway::raft
