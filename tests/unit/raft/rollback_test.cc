// Disks that return to an earlier state and keep the identity of their files.

#include <gtest/gtest-spi.h>

#include "raft/core/membership.h"
#include "raft/incarnation.h"
#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

// The disk of node 2 is rolled back, and node 3 is the witness.
class RollbackTest : public HostTest {
 protected:
  // Returns an image of node 2 after which node 3 has witnessed `command_count` commands.
  simulation::DiskImage CopyWitnessedImage(size_t command_count) {
    RunFor(3s);
    simulation::DiskImage image = GetDisk(2).CopyImage();
    for (size_t count = 0; count < command_count; ++count) {
      EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
      RunFor(50ms);
    }
    RunFor(3s);
    return image;
  }

  void CommitWithoutWitnessAndStopAll() {
    cluster.GetMachine(3).LosePower();
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
    for (const NodeId node : {1, 2}) cluster.GetMachine(node).LosePower();
  }

  void RestartRepeatedly(NodeId node, int restart_count, Duration uptime) {
    for (int count = 0; count < restart_count; ++count) {
      StartNode(node);
      RunFor(uptime);
      cluster.GetMachine(node).LosePower();
    }
  }
};

TEST_F(RollbackTest, EachOfSeveralRollbacksIsDetected) {
  for (int count = 0; count < 3; ++count) {
    const simulation::DiskImage image = CopyWitnessedImage(20);
    CommitWithoutWitnessAndStopAll();
    GetDisk(2).RollBack(image);
    StartNode(3);
    ExpectNoProgressUntilFirstNodeReturns();
    ASSERT_FALSE(HasFailure());
  }
}

TEST_F(RollbackTest, WitnessSavesTheEvidenceOfOneCommand) {
  for (const NodeId node : {2, 3}) {
    cluster.GetMachine(node).Kill();
    StartNode(node);
    RunFor(3s);
  }
  const simulation::DiskImage image = CopyWitnessedImage(1);
  CommitWithoutWitnessAndStopAll();
  GetDisk(2).RollBack(image);
  StartNode(3);
  ExpectNoProgressUntilFirstNodeReturns();
}

TEST_F(RollbackTest, RestartsDoNotHideARollback) {
  const simulation::DiskImage image = CopyWitnessedImage(10);
  CommitWithoutWitnessAndStopAll();
  GetDisk(2).RollBack(image);
  for (const Duration uptime : {0ms, 300ms}) RestartRepeatedly(2, 60, uptime);
  StartNode(3);
  ExpectNoProgressUntilFirstNodeReturns();
}

TEST_F(RollbackTest, WitnessKeepsTheEvidenceUntilTheRollbackIsStored) {
  const simulation::DiskImage image = CopyWitnessedImage(20);
  CommitWithoutWitnessAndStopAll();
  GetDisk(2).RollBack(image);
  StartNode(3);
  GetDisk(2).GetConditions().is_stalled = true;
  cluster.GetNetwork().BlockOneWay(cluster.GetAddress(3), cluster.GetAddress(2));
  RestartRepeatedly(2, 10, 100ms);
  cluster.GetNetwork().Heal();
  RestartRepeatedly(2, 10, 100ms);
  GetDisk(2).GetConditions().is_stalled = false;
  ExpectNoProgressUntilFirstNodeReturns();
}

TEST_F(RollbackTest, RestartsWithAnIntactDiskAreNoRollback) {
  RunFor(3s);
  CommitWithoutWitnessAndStopAll();
  RestartRepeatedly(2, 1100, 5ms);
  StartNode(3);
  for (const Duration uptime : {0us, 300us, 1000us, 5000us}) RestartRepeatedly(2, 20, uptime);
  StartNode(2);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

TEST_F(RollbackTest, ResumptionBeforeTheImageIsNotReported) {
  for (const NodeId node : {2, 3}) cluster.GetMachine(node).Kill();
  StartNode(2);
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
  StartNode(3);
  const simulation::DiskImage image = CopyWitnessedImage(5);
  cluster.GetMachine(2).LosePower();
  GetDisk(2).RollBack(image);
  StartNode(2);
  ASSERT_TRUE(cluster.ConfirmRead(2, kGroup));
  EXPECT_FALSE(cluster.GetStatus(2, kGroup).has_resumed_from_old_disk);
}

TEST_F(RollbackTest, CompletedRecoverySpendsTheEvidence) {
  const simulation::DiskImage image = CopyWitnessedImage(20);
  cluster.GetMachine(2).LosePower();
  GetDisk(2).RollBack(image);
  StartNode(2);
  ASSERT_TRUE(cluster.ConfirmRead(2, kGroup));
  RunFor(20ms);
  for (const NodeId node : {1, 2, 3}) cluster.GetMachine(node).LosePower();
  for (const NodeId node : {2, 3}) StartNode(node);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

// A power loss undoes the removal of the file.
TEST_F(RollbackTest, SnapshotOfAnEarlierIncarnationIsNotLoaded) {
  GroupHistory& history = cluster.GetHistory(kGroup);
  const GroupHistory surviving_history = history;
  cluster.GetMachine(3).Kill();
  WriteUntilCompacted();
  for (const NodeId node : {1, 2}) cluster.GetMachine(node).Kill();
  const auto open_snapshot = [&](FileSystem::OpenMode mode) {
    return *GetDisk(2).Open("snapshot-1", mode);
  };
  const std::string snapshot = *open_snapshot(FileSystem::OpenMode::kExisting)->Read(0, 1 << 20);
  history = surviving_history;
  StartNode(3);
  RunFor(100ms);
  ASSERT_TRUE(cluster.FindHost(3)->ReformGroup(kGroup, 1, "first", 0).ok());
  StartNode(2);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3}));
  ASSERT_EQ(GetIncarnation(cluster.GetStatus(2, kGroup).last_term), 1);

  cluster.GetMachine(2).Kill();
  ASSERT_TRUE(open_snapshot(FileSystem::OpenMode::kCreateOrTruncate)->Write(0, snapshot).ok());
  StartNode(2);
  RunFor(1s);
  EXPECT_EQ(cluster.GetStatus(2, kGroup).applied_index, cluster.GetStatus(3, kGroup).applied_index);
}

// Node 2 recovers while the last entry of the leader is in no log on disk.
TEST_F(RollbackTest, VoteFloorExcludesEntriesThatAPowerLossDrops) {
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2}));
  RunFor(3s);
  const simulation::DiskImage synced_image = GetDisk(1).CopyImage();
  GetDisk(1).GetConditions().is_stalled = true;
  cluster.GetMachine(2).Kill();
  ASSERT_TRUE(cluster.FindStateMachine(1, kGroup)->Propose(cluster.MakeCommand()));
  RunFor(1s);
  GetDisk(2).RestoreCopy(GetDisk(2).CopyImage());
  StartNode(2);
  RunFor(1s);
  cluster.GetMachine(1).LosePower();
  GetDisk(1).RollBack(synced_image);
  GetDisk(1).GetConditions().is_stalled = false;
  StartNode(1);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

// Only node 1 has witnessed the commands that the rollback of node 2 loses, and nodes 2 and 3 run
// without it. Each of the two histories starts with an election.
class UnwitnessedRollbackTest : public HostTest {
 protected:
  using HostTest::HostTest;

  // The wall clocks are ahead by `clock_offset` while the lost commands commit.
  void ForkHistory(size_t lost_command_count, size_t later_command_count,
                   Duration clock_offset = {}) {
    RunFor(3s);
    for (const NodeId node : {1, 2, 3}) cluster.GetMachine(node).LosePower();
    const simulation::DiskImage image = GetDisk(2).CopyImage();
    const GroupHistory common_history = cluster.GetHistory(kGroup);
    for (const NodeId node : {1, 2}) cluster.GetMachine(node).JumpWallClock(clock_offset);
    for (const NodeId node : {1, 2}) StartNode(node);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, lost_command_count));
    for (const NodeId node : {1, 2}) cluster.GetMachine(node).JumpWallClock(-clock_offset);
    RunFor(3s);
    witness_status_ = cluster.GetStatus(1, kGroup);
    for (const NodeId node : {1, 2}) cluster.GetMachine(node).LosePower();
    GetDisk(2).RollBack(image);
    cluster.GetHistory(kGroup) = common_history;
    for (const NodeId node : {2, 3}) StartNode(node);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, later_command_count));
    RunFor(1s);
  }

  // The witness replays its own history, which the checker must not compare with the new one.
  void RestartWitness() {
    for (const NodeId node : witnesses_) cluster.GetMachine(node).Kill();
    ASSERT_THAT(cluster.GetHistory(kGroup).violations, testing::IsEmpty());
    const GroupHistory history = cluster.GetHistory(kGroup);
    for (const NodeId node : witnesses_) {
      Isolate(node);
      StartNode(node);
    }
    RunFor(100ms);
    cluster.GetHistory(kGroup) = history;
    cluster.GetNetwork().Heal();
    RunFor(3s);
  }

  void ChangeLeaderRepeatedly(int change_count) {
    for (int count = 0; count < change_count; ++count) {
      ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
      cluster.FindGroup(cluster.FindLeader(kGroup), kGroup)->TransferLeadership(kNoNode);
      RunFor(100ms);
    }
  }

  void ExpectWitnessToKeepItsLog() {
    for (int start_count = 0; start_count < 2; ++start_count) {
      RestartWitness();
      EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
      EXPECT_EQ(cluster.GetStatus(2, kGroup).has_resumed_from_old_disk,
                cluster.GetMachine(2).IsRunning());
      const GroupStatus status = cluster.GetStatus(1, kGroup);
      EXPECT_TRUE(status.has_diverged);
      EXPECT_EQ(status.last_term, witness_status_.last_term);
      EXPECT_EQ(status.last_index, witness_status_.last_index);
      EXPECT_FALSE(cluster.ConfirmRead(1, kGroup, 1s));
    }
  }

  // Isolates the leader, node 3. Node 2 commits a later term with `witnesses`, and forgets it.
  void RollBackWithoutLeader(const std::vector<NodeId>& witnesses) {
    Isolate(3);
    const simulation::DiskImage image = GetDisk(2).CopyImage();
    const GroupHistory common_history = cluster.GetHistory(kGroup);
    RunFor(900ms);
    witness_status_ = cluster.GetStatus(1, kGroup);
    ASSERT_GT(witness_status_.last_term, cluster.GetStatus(3, kGroup).term);
    witnesses_ = witnesses;
    for (const NodeId node : witnesses) cluster.GetMachine(node).LosePower();
    cluster.GetMachine(2).LosePower();
    GetDisk(2).RollBack(image);
    cluster.GetHistory(kGroup) = common_history;
    StartNode(2);
  }

  void ExpectTermSkip() {
    RunFor(1s);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
    EXPECT_GT(cluster.GetStatus(3, kGroup).term, witness_status_.term);
    ExpectWitnessToKeepItsLog();
  }

  std::vector<NodeId> witnesses_{1};
  GroupStatus witness_status_;
};

TEST_F(UnwitnessedRollbackTest, WitnessKeepsALongerLog) {
  ForkHistory(50, 5);
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, WitnessKeepsAShorterLog) {
  ForkHistory(5, 50);
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, WitnessKeepsACompactedLog) {
  ForkHistory(2000, 5);
  ExpectWitnessToKeepItsLog();
}

// Only the term boundaries keep this witness from winning an election.
TEST_F(UnwitnessedRollbackTest, WitnessWithALaterTermAndACompactedLogReplacesNoHistory) {
  ForkHistory(2000, 5, /*clock_offset=*/1h);
  ASSERT_LT(cluster.GetStatus(3, kGroup).term, witness_status_.term);
  ExpectWitnessToKeepItsLog();
}

// Node 3 still claims to lead when node 2 recovers, and only then starts an election.
TEST_F(UnwitnessedRollbackTest, WitnessKeepsItsLogIfTheThirdNodeWasAPausedLeader) {
  cluster.FindGroup(1, kGroup)->TransferLeadership(3);
  RunFor(3s);
  cluster.GetMachine(3).Pause();
  Isolate(3);
  const simulation::DiskImage image = GetDisk(2).CopyImage();
  const GroupHistory common_history = cluster.GetHistory(kGroup);
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 50));
  RunFor(3s);
  witness_status_ = cluster.GetStatus(1, kGroup);
  for (const NodeId node : {1, 2}) cluster.GetMachine(node).LosePower();
  cluster.GetNetwork().Heal();
  GetDisk(2).RollBack(image);
  cluster.GetHistory(kGroup) = common_history;
  StartNode(2);
  RunFor(100ms);
  cluster.GetMachine(3).Resume();
  RunFor(1s);
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 100));
  ExpectWitnessToKeepItsLog();
}

// Node 3 reads replies from before its pause, which make its quorum look recent.
TEST_F(UnwitnessedRollbackTest, PausedLeaderWithUnreadRepliesSkipsTheTermOfTheWitness) {
  cluster.FindGroup(1, kGroup)->TransferLeadership(3);
  RunFor(3s);
  bool has_sent_append = false;
  cluster.GetNetwork().SetFilter([&](const simulation::Message& message) {
    has_sent_append |= message.source == cluster.GetAddress(3);
    return true;
  });
  while (!has_sent_append) RunFor(10us);
  cluster.GetNetwork().SetFilter({});
  cluster.GetMachine(3).Pause();
  RunFor(20ms);
  ASSERT_NO_FATAL_FAILURE(RollBackWithoutLeader({1}));
  cluster.GetNetwork().Heal();
  RunFor(100ms);
  cluster.GetMachine(3).Resume();
  ExpectTermSkip();
}

// A leader whose quorum had no spare voter outlasts the partition.
TEST_F(UnwitnessedRollbackTest, PartitionedLeaderSkipsTheTermOfTheWitness) {
  cluster.FindGroup(1, kGroup)->TransferLeadership(3);
  RunFor(3s);
  Isolate(1);
  RunFor(1s);
  cluster.GetNetwork().Heal();
  ASSERT_NO_FATAL_FAILURE(RollBackWithoutLeader({1}));
  cluster.GetNetwork().Heal();
  ExpectTermSkip();
}

TEST_F(UnwitnessedRollbackTest, WitnessRefusesASnapshot) {
  ForkHistory(5, 2000);
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, WitnessRefusesItsRemoval) {
  ForkHistory(5, 5);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  RunFor(1s);
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, ReplacedWitnessDivergesNoVoter) {
  ForkHistory(5, 5);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  RunFor(1s);
  // No leader ends the recovery of node 2 before the witness replies.
  for (const NodeId node : {3, 4}) cluster.GetMachine(node).Kill();
  RestartWitness();
  const GroupStatus status = cluster.GetStatus(2, kGroup);
  ASSERT_TRUE(status.has_resumed_from_old_disk);
  EXPECT_FALSE(status.has_diverged);
}

TEST_F(UnwitnessedRollbackTest, ReplacedWitnessKeepsItsLogAfterTheOldDiskHasRestarted) {
  ForkHistory(5, 5);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  cluster.GetMachine(2).Kill();
  StartNode(2);
  RunFor(1s);
  // The first node that the witness reaches tells it only of its removal.
  cluster.GetNetwork().SetFilter(
      [this, end = cluster.GetSimulator().Now() + 330ms](const simulation::Message& message) {
        return message.source != cluster.GetAddress(2) ||
               message.destination != cluster.GetAddress(1) || cluster.GetSimulator().Now() >= end;
      });
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, WitnessRefusesASnapshotWhileTheOldDiskIsDown) {
  ForkHistory(5, 2000);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 3, 4}));
  cluster.GetMachine(2).Kill();
  RunFor(1s);
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, WitnessRefusesItsRemovalWhileTheOldDiskIsDown) {
  ForkHistory(5, 2000);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  for (const NodeId node : {2, 3, 4}) cluster.GetMachine(node).Kill();
  for (const NodeId node : {3, 4}) StartNode(node);
  RunFor(1s);
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, WitnessRefusesItsRemovalAfterManyTerms) {
  ForkHistory(5, 2000);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  cluster.GetMachine(2).Kill();
  ChangeLeaderRepeatedly(40);
  ExpectWitnessToKeepItsLog();
}

// Each restart without the witness skips terms too.
TEST_F(UnwitnessedRollbackTest, WitnessRefusesASnapshotAfterManyTermsAndRestarts) {
  ForkHistory(5, 2000);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 3, 4}));
  cluster.GetMachine(2).Kill();
  for (int count = 0; count < 40; ++count) {
    for (const NodeId node : {3, 4}) cluster.GetMachine(node).Kill();
    for (const NodeId node : {3, 4}) StartNode(node);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
  }
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 2000));
  ExpectWitnessToKeepItsLog();
}

TEST(TermBoundariesTest, LargestSkipOutlastsAnyNumberOfElections) {
  const std::vector<LogPosition> fork_boundaries{{1, 9}, {1000, 10}};
  std::vector<LogPosition> boundaries = fork_boundaries;
  for (size_t count = 0; count < 2 * kMaxTermBoundaryCount; ++count) {
    const auto [term, index] = boundaries.back();
    // Every second election follows a failed one.
    boundaries.insert(boundaries.end(), {{term, index + 1}, {term + 1 + count % 2, index + 2}});
  }
  const std::vector recent(boundaries.end() - kRecentTermBoundaryCount, boundaries.end());
  TrimTermBoundaries(kMaxTermBoundaryCount, boundaries);
  std::string encoded;
  AppendTermBoundaries(boundaries, encoded);
  ByteReader reader(encoded);
  ASSERT_EQ(ReadTermBoundaries(reader), boundaries);
  EXPECT_TRUE(std::ranges::includes(boundaries, fork_boundaries));
  TrimTermBoundaries(kRecentTermBoundaryCount, boundaries);
  EXPECT_EQ(boundaries, recent);
}

class FiveVoterRollbackTest : public UnwitnessedRollbackTest {
 protected:
  FiveVoterRollbackTest() : UnwitnessedRollbackTest(MakeSmallLogOptions(), 5) {}

  void StopOldDiskAndChangeLeader() {
    ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 3, 4}));
    cluster.GetMachine(2).Kill();
    ChangeLeaderRepeatedly(1);
  }

  // Node 3 stays isolated, and keeps leading because its last quorum had no spare voter.
  void RollBackDuringPartitionOfLeader() {
    ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 3, 4, 5}));
    cluster.FindGroup(1, kGroup)->TransferLeadership(3);
    RunFor(3s);
    cluster.GetMachine(4).Kill();
    Isolate(5);
    RunFor(1s);
    cluster.GetNetwork().Heal();
    ASSERT_NO_FATAL_FAILURE(RollBackWithoutLeader({1, 5}));
    StartNode(4);
  }

  void ExpectTermSkipAfterOneWayPartition(Duration duration) {
    ASSERT_NO_FATAL_FAILURE(RollBackDuringPartitionOfLeader());
    cluster.GetNetwork().Heal();
    for (const NodeId node : {2, 4}) {
      cluster.GetNetwork().BlockOneWay(cluster.GetAddress(node), cluster.GetAddress(3));
    }
    RunFor(duration);
    cluster.GetNetwork().Heal();
    ExpectTermSkip();
  }

  // Node 3 resumes before node 2 or 4 campaigns. The witness has a later term and a compacted log.
  void ForkHistoryWithPausedLeader() {
    ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 3, 4, 5}));
    cluster.FindGroup(1, kGroup)->TransferLeadership(3);
    RunFor(3s);
    cluster.GetMachine(3).Pause();
    Isolate(3);
    cluster.GetMachine(4).Kill();
    const simulation::DiskImage image = GetDisk(2).CopyImage();
    const GroupHistory common_history = cluster.GetHistory(kGroup);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 2000));
    RunFor(3s);
    witness_status_ = cluster.GetStatus(1, kGroup);
    for (const NodeId node : {1, 2, 5}) cluster.GetMachine(node).LosePower();
    cluster.GetNetwork().Heal();
    GetDisk(2).RollBack(image);
    cluster.GetHistory(kGroup) = common_history;
    StartNode(2);
    StartNode(4);
    RunFor(170ms);
    cluster.GetMachine(3).Resume();
    RunFor(1s);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 5));
    EXPECT_GT(cluster.GetStatus(3, kGroup).term, witness_status_.term);
    witnesses_ = {1, 5};
  }
};

TEST_F(FiveVoterRollbackTest, WitnessDoesNotReplaceTheHistoryOfAPausedLeader) {
  ASSERT_NO_FATAL_FAILURE(ForkHistoryWithPausedLeader());
  ExpectWitnessToKeepItsLog();
}

// Nodes 2 and 4 have left recovery when they reach the leader.
TEST_F(FiveVoterRollbackTest, PartitionedLeaderSkipsTheTermOfTheWitness) {
  ASSERT_NO_FATAL_FAILURE(RollBackDuringPartitionOfLeader());
  RunFor(170ms);
  cluster.GetNetwork().Heal();
  ExpectTermSkip();
}

// Neither learns of the other's term skip, so only their new boots tell the leader to step down.
TEST_F(FiveVoterRollbackTest, RestartedVotersThatReachOnlyTheLeaderSkipTheTermOfTheWitness) {
  ASSERT_NO_FATAL_FAILURE(RollBackDuringPartitionOfLeader());
  RunFor(170ms);
  cluster.GetNetwork().Heal();
  cluster.GetNetwork().BlockOneWay(cluster.GetAddress(2), cluster.GetAddress(4));
  cluster.GetNetwork().BlockOneWay(cluster.GetAddress(4), cluster.GetAddress(2));
  RunFor(1500ms);
  cluster.GetNetwork().Heal();
  ExpectTermSkip();
}

// Node 2 would drop its own term skip if the leader went on leading.
TEST_F(FiveVoterRollbackTest, LeaderThatReceivesNothingSkipsTheTermOfTheWitness) {
  ExpectTermSkipAfterOneWayPartition(2500ms);
}

TEST_F(FiveVoterRollbackTest, LeaderThatBrieflyReceivesNothingSkipsTheTermOfTheWitness) {
  ExpectTermSkipAfterOneWayPartition(800ms);
}

TEST_F(FiveVoterRollbackTest, LeaderWithoutASpareVoterOutlastsAPauseOfAFollower) {
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 3, 4, 5}));
  for (const NodeId node : {4, 5}) cluster.GetMachine(node).Kill();
  RunFor(3s);
  const uint64_t term = cluster.GetStatus(1, kGroup).term;
  cluster.GetMachine(3).Pause();
  RunFor(1500ms);
  cluster.GetMachine(3).Resume();
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
  EXPECT_EQ(cluster.GetStatus(1, kGroup).term, term);
}

TEST_F(FiveVoterRollbackTest, WitnessRefusesAppendsWhileTheOldDiskIsDown) {
  ASSERT_NO_FATAL_FAILURE(ForkHistoryWithPausedLeader());
  StopOldDiskAndChangeLeader();
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 2010));
  ExpectWitnessToKeepItsLog();
}

TEST_F(FiveVoterRollbackTest, WitnessRefusesASnapshotAfterManyTerms) {
  ASSERT_NO_FATAL_FAILURE(ForkHistoryWithPausedLeader());
  StopOldDiskAndChangeLeader();
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 2010));
  ChangeLeaderRepeatedly(40);
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 2000));
  ExpectWitnessToKeepItsLog();
}

TEST_F(UnwitnessedRollbackTest, GroupCanBeReformedFromTheWitness) {
  ForkHistory(50, 5);
  RestartWitness();
  for (const NodeId node : {2, 3}) cluster.GetMachine(node).Kill();
  cluster.GetHistory(kGroup) = {};
  ASSERT_TRUE(cluster.FindHost(1)->ReformGroup(kGroup, 1, "first", 0).ok());
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 2));
  EXPECT_GT(cluster.GetStatus(1, kGroup).applied_index, witness_status_.last_index);
}

// Nodes 2 and 3 cannot tell this from a restart in which node 1 is lost for good.
TEST_F(UnwitnessedRollbackTest, LostCommandsAreReportedAndKeptByTheWitness) {
  ForkHistory(50, 1);
  ASSERT_LT(cluster.GetStatus(2, kGroup).commit_index, witness_status_.commit_index);
  ExpectWitnessToKeepItsLog();
  EXPECT_EQ(cluster.GetStatus(1, kGroup).commit_index, witness_status_.commit_index);
}

}  // namespace
}  // namespace ridgeway::raft
