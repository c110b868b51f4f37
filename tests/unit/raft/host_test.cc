// Scenarios of whole hosts in the simulator. All durations are virtual time.

#include "unit/raft/host_fixture.h"

namespace ridgeway::raft {
namespace {

TEST_F(HostTest, FirstVoterLeadsANewGroupWithoutWaitingForTheTimeout) {
  cluster.Bootstrap(2, {4, 2, 3});
  EXPECT_TRUE(cluster.CommitCommands(2, 1, 20ms));
  EXPECT_EQ(cluster.FindLeader(2), 4);
}

TEST_F(HostTest, OversizedCommandIsRefusedAndTheGroupContinues) {
  const Status status = cluster.FindGroup(1, kGroup)->Propose(
      std::string(kMaxCommandBytes + 1, 'x'), ProposalPriority::kBatched);
  EXPECT_EQ(status.code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(status.message(), testing::HasSubstr("the limit is 16777216"));
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

TEST_F(HostTest, KilledLeaderIsReplacedWithoutWaitingForTheTimeout) {
  cluster.GetMachine(1).Kill();
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 50ms));
}

TEST_F(HostTest, PausedLeaderIsReplacedAndServesNoStaleRead) {
  cluster.GetMachine(1).Pause();
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 320ms));
  Isolate(1);
  cluster.GetMachine(1).Resume();
  EXPECT_FALSE(cluster.ConfirmRead(1, kGroup, 1s));
  EXPECT_GT(cluster.GetHistory(kGroup).failed_read_count, 0);
}

// The followers still hear the leader, so only its check-quorum can end the outage.
TEST_F(HostTest, LeaderThatReceivesNothingIsReplaced) {
  for (const NodeId node : {2, 3}) {
    cluster.GetNetwork().BlockOneWay(cluster.GetAddress(node), cluster.GetAddress(1));
  }
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 350ms));
}

TEST_F(HostTest, LeaderWithStalledDiskKeepsServingAndHandsOver) {
  GetDisk(1).GetConditions().is_stalled = true;
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1, 10ms));
  RunFor(350ms);
  EXPECT_THAT(cluster.FindLeader(kGroup), testing::AnyOf(2, 3));
}

TEST_F(HostTest, ReadsWaitForNoDiskAndACommonStallCausesNoElection) {
  for (const NodeId node : {1, 2, 3}) GetDisk(node).GetConditions().is_stalled = true;
  EXPECT_FALSE(cluster.CommitCommands(kGroup, 1, 1s));
  for (const NodeId node : {1, 2, 3}) EXPECT_TRUE(cluster.ConfirmRead(node, kGroup, 2ms));
  EXPECT_EQ(cluster.GetHistory(kGroup).leaders.size(), 1);
}

// Only nodes 1 and 4 have a write that shows them the stall.
TEST_F(HostTest, IdleGroupLeavesAStalledDiskOnlyForOneThatSyncs) {
  constexpr GroupId kBusyGroup = 2;
  cluster.Bootstrap(kBusyGroup, {1, 4});
  ASSERT_TRUE(cluster.CommitCommands(kBusyGroup, 1));
  RunFor(3s);
  for (const NodeId node : {1, 2, 3, 4}) GetDisk(node).GetConditions().is_stalled = true;
  EXPECT_FALSE(cluster.CommitCommands(kBusyGroup, 1, 1s));
  EXPECT_EQ(cluster.FindLeader(kGroup), 1);
  for (const NodeId node : {2, 3}) GetDisk(node).GetConditions().is_stalled = false;
  RunFor(2s);
  EXPECT_THAT(cluster.FindLeader(kGroup), testing::AnyOf(2, 3));
}

// Each disconnection opens the leader's window again.
TEST(HostLimitTest, FollowerWithStalledDiskBuffersBoundedBytes) {
  Options options;
  options.max_inflight_bytes = options.max_append_bytes = 4 << 10;
  SimulatedCluster nodes(1, 3, options);
  nodes.Bootstrap(kGroup, {1, 2, 3});
  ASSERT_TRUE(nodes.CommitCommands(kGroup, 1));
  const NodeId leader = nodes.FindLeader(kGroup);
  const NodeId follower = leader % 3 + 1;
  simulation::DiskConditions& disk = nodes.GetMachine(follower).GetDisk().GetConditions();
  disk.is_stalled = true;
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(nodes.CommitCommands(kGroup, 200));
    nodes.GetSimulator().RunFor(300ms);
    nodes.FindHost(leader)->HandlePeerDisconnected(follower);
  }
  EXPECT_LT(nodes.FindHost(follower)->GetLog().GetUnsyncedBytes(kGroup),
            8 * options.max_inflight_bytes);
  disk.is_stalled = false;
  nodes.GetSimulator().RunFor(2s);
  EXPECT_EQ(nodes.GetStatus(follower, kGroup).applied_index,
            nodes.GetStatus(leader, kGroup).applied_index);
}

TEST(HostLimitTest, LeaderSendsNoEntriesThatAStalledFollowerDrops) {
  Options options;
  options.max_inflight_bytes = options.max_append_bytes = 4 << 10;
  SimulatedCluster nodes(1, 3, options);
  nodes.Bootstrap(kGroup, {1, 2, 3});
  ASSERT_TRUE(nodes.CommitCommands(kGroup, 1));
  const NodeId leader = nodes.FindLeader(kGroup);
  const NodeId follower = leader % 3 + 1;
  simulation::DiskConditions& disk = nodes.GetMachine(follower).GetDisk().GetConditions();
  disk.is_stalled = true;
  ASSERT_TRUE(nodes.CommitCommands(kGroup, 1000));
  nodes.GetSimulator().RunFor(1s);
  nodes.FindHost(leader)->HandlePeerDisconnected(follower);
  size_t sent_bytes = 0;
  nodes.GetNetwork().SetFilter([&](const simulation::Message& message) {
    if (message.destination == nodes.GetAddress(follower)) sent_bytes += message.bytes.size();
    return true;
  });
  nodes.GetSimulator().RunFor(1s);
  nodes.GetNetwork().SetFilter(nullptr);
  EXPECT_LT(sent_bytes, options.max_inflight_bytes);
  disk.is_stalled = false;
  EXPECT_TRUE(nodes.ConfirmRead(follower, kGroup));
}

// Nodes that share a machine are descheduled together.
TEST_F(HostTest, PauseOfAllNodesCausesNoElection) {
  for (const NodeId node : {1, 2, 3}) cluster.GetMachine(node).Pause();
  RunFor(2s);
  for (const NodeId node : {3, 2, 1}) {
    cluster.GetMachine(node).Resume();
    RunFor(20ms);
  }
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
  EXPECT_EQ(cluster.GetHistory(kGroup).leaders.size(), 1);
}

TEST_F(HostTest, IsolatedFollowerDoesNotDisturbTheLeaderOnItsReturn) {
  Isolate(3);
  RunFor(3s);
  cluster.GetNetwork().Heal();
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
  EXPECT_EQ(cluster.GetHistory(kGroup).leaders.size(), 1);
}

TEST_F(HostTest, ReadRoundCostsTwoMessagesAndFallsBackToTheOtherFollower) {
  ASSERT_TRUE(cluster.ConfirmRead(1, kGroup));
  const uint64_t initial_count = cluster.GetNetwork().GetMessageCount();
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(cluster.ConfirmRead(1, kGroup));
  EXPECT_LT(cluster.GetNetwork().GetMessageCount() - initial_count, 230);
  for (const NodeId node : {2, 3}) {
    Isolate(node);
    EXPECT_TRUE(cluster.ConfirmRead(1, kGroup, 3ms));
    cluster.GetNetwork().Heal();
  }
}

TEST_F(HostTest, ReadsOfAllGroupsShareOneDatagramForEachPeer) {
  constexpr GroupId kLastGroup = 11;
  for (GroupId group = 2; group <= kLastGroup; ++group) cluster.Bootstrap(group, {1, 4});
  RunFor(1s);
  size_t datagram_count = 0;
  cluster.GetNetwork().SetFilter([&](const simulation::Message& message) {
    if (message.kind == simulation::MessageKind::kPeerDatagram) ++datagram_count;
    return message.kind == simulation::MessageKind::kPeerDatagram;
  });
  for (GroupId group = 2; group < kLastGroup; ++group)
    cluster.FindStateMachine(1, group)->StartRead();
  EXPECT_TRUE(cluster.ConfirmRead(1, kLastGroup, 1ms));
  EXPECT_EQ(datagram_count, 2);
  cluster.GetNetwork().SetFilter(nullptr);
}

TEST_F(HostTest, ReadsFallBackToTheConnectionWhenDatagramsAreLost) {
  cluster.GetNetwork().GetConditions().peer_datagram_loss_probability = 1;
  for (const NodeId node : {1, 2}) EXPECT_TRUE(cluster.ConfirmRead(node, kGroup, 3ms));
}

TEST_F(HostTest, ReadWaitsForOneRoundTripOnASlowNetwork) {
  cluster.GetNetwork().GetConditions() = {.min_latency = 5ms, .max_latency = 5ms};
  for (const NodeId node : {1, 2}) {
    for (int count = 0; count < 330; ++count) {
      cluster.FindStateMachine(node, kGroup)->StartRead();
      RunFor(100us);
    }
    EXPECT_TRUE(cluster.ConfirmRead(node, kGroup, 10500us));
  }
}

// The simulated loop counts as loaded in the second half of each second.
class LoadedHostTest : public HostTest {
 protected:
  void SetUp() override {
    HostTest::SetUp();
    cluster.GetNetwork().GetConditions() = {.min_latency = 50us, .max_latency = 100us};
    cluster.GetNetwork().SetFilter([this](const simulation::Message& message) {
      ++message_counts_[{message.kind, message.destination}];
      return true;
    });
    RunFor(1520ms - cluster.GetSimulator().Now().time_since_epoch() % 1s);
  }

  // Counts the messages to `node` while `action` runs every 50 us for 20 ms.
  size_t CountMessages(simulation::MessageKind kind, NodeId node,
                       absl::FunctionRef<void()> action) {
    message_counts_.clear();
    for (int count = 0; count < 400; ++count) {
      action();
      RunFor(50us);
    }
    return message_counts_[{kind, cluster.GetAddress(node)}];
  }

  // Counts the datagrams, and all messages, that `node` gets while the leader proposes.
  std::pair<size_t, size_t> CountAppends(NodeId node) {
    const size_t datagram_count = CountMessages(simulation::MessageKind::kPeerDatagram, node, [&] {
      cluster.FindStateMachine(1, kGroup)->Propose(cluster.MakeCommand());
    });
    const size_t stream_count =
        message_counts_[{simulation::MessageKind::kUrgentPeer, cluster.GetAddress(node)}];
    return {datagram_count, datagram_count + stream_count};
  }

  Duration MeasureCommitTime(ProposalPriority priority) {
    CheckedMachine& machine = *cluster.FindStateMachine(1, kGroup);
    const TimePoint start_time = cluster.GetSimulator().Now();
    machine.Propose(cluster.MakeCommand(), priority);
    EXPECT_TRUE(cluster.GetSimulator().RunUntil(
        [&] { return machine.GetPendingProposalCount() == 0; }, 1s));
    return cluster.GetSimulator().Now() - start_time;
  }

 private:
  std::map<std::pair<simulation::MessageKind, Address>, size_t> message_counts_;
};

TEST_F(LoadedHostTest, ProposalsShareOneAppendInTwoSendPeriods) {
  const auto [datagram_count, total_count] = CountAppends(2);
  EXPECT_GE(datagram_count, 25);
  EXPECT_THAT(total_count, testing::AllOf(testing::Ge(26), testing::Le(31)));
}

TEST_F(LoadedHostTest, AppendsShareTheDatagramsOfReadRounds) {
  CheckedMachine& machine = *cluster.FindStateMachine(1, kGroup);
  const auto count_datagrams = [&](bool has_proposals) {
    return CountMessages(simulation::MessageKind::kPeerDatagram, 2, [&] {
      machine.StartRead();
      if (has_proposals) machine.Propose(cluster.MakeCommand());
    });
  };
  const size_t round_count = count_datagrams(/*has_proposals=*/false);
  EXPECT_GT(round_count, 45);
  EXPECT_LE(count_datagrams(/*has_proposals=*/true), round_count + 1);
}

TEST_F(LoadedHostTest, RoundTripLengthensTheSendPeriod) {
  cluster.GetNetwork().GetConditions() = {.min_latency = 2ms, .max_latency = 2ms};
  const auto count_rounds = [&] {
    return CountMessages(simulation::MessageKind::kPeerDatagram, 2,
                         [&] { cluster.FindStateMachine(1, kGroup)->StartRead(); });
  };
  count_rounds();  // Measures the round trip.
  EXPECT_THAT(count_rounds(), testing::AllOf(testing::Ge(19), testing::Le(23)));
}

TEST_F(LoadedHostTest, LostAppendDatagramsAreSentAgainOnTheConnection) {
  cluster.GetNetwork().SetFilter([](const simulation::Message& message) {
    return message.kind != simulation::MessageKind::kPeerDatagram;
  });
  // One heartbeat finds the gap, and the next one fetches the acknowledgement.
  EXPECT_LT(MeasureCommitTime(ProposalPriority::kBatched), 90ms);
}

TEST_F(LoadedHostTest, FollowerThatConfirmsNoReadsGetsEveryAppendAndServesReads) {
  ASSERT_TRUE(cluster.ConfirmRead(1, kGroup));
  EXPECT_GE(CountAppends(3).first, 19);
  for (int count = 0; count < 5; ++count) {
    MeasureCommitTime(ProposalPriority::kBatched);
    EXPECT_TRUE(cluster.ConfirmRead(3, kGroup, 1ms));
  }
  Isolate(2);
  for (int count = 0; count < 5; ++count)
    EXPECT_LT(MeasureCommitTime(ProposalPriority::kBatched), 8ms);
}

// Each proposal follows directly on the commit of the one before, and so meets the longest delays.
TEST_F(LoadedHostTest, UrgentProposalSkipsTheBatchingOfAppendsAndOfLogCommits) {
  for (const NodeId node : {1, 2, 3})
    GetDisk(node).GetConditions() = {.min_latency = 10us, .max_latency = 10us};
  MeasureCommitTime(ProposalPriority::kBatched);
  EXPECT_GT(MeasureCommitTime(ProposalPriority::kBatched), 700us);
  EXPECT_LT(MeasureCommitTime(ProposalPriority::kUrgent), 400us);
}

TEST_F(LoadedHostTest, RoundsGoToTheFollowerThatTheGroupsShare) {
  constexpr GroupId kOtherGroup = 2;
  cluster.Bootstrap(kOtherGroup, {1, 3, 4});
  RunFor(1s);
  ASSERT_EQ(cluster.FindLeader(kOtherGroup), 1);
  const auto count_datagrams = [&](NodeId node) {
    return CountMessages(simulation::MessageKind::kPeerDatagram, node, [&] {
      for (const GroupId group : {kGroup, kOtherGroup})
        cluster.FindStateMachine(1, group)->StartRead();
    });
  };
  EXPECT_THAT(count_datagrams(3), testing::AllOf(testing::Gt(45), testing::Lt(65)));
  EXPECT_EQ(count_datagrams(2), 0);
  EXPECT_EQ(count_datagrams(4), 0);
}

// The deposed leader hears nothing but copies of the replies to its earlier rounds.
TEST_F(HostTest, ReplayedDatagramsConfirmNoReadOfADeposedLeader) {
  cluster.GetNetwork().GetConditions() = {.max_long_delay = 300ms,
                                          .peer_datagram_replay_probability = 1};
  for (int round = 0; round < 500; ++round) ASSERT_TRUE(cluster.ConfirmRead(1, kGroup));
  Isolate(1);
  RunFor(1ms);
  for (const NodeId node : {2, 3}) cluster.FindHost(node)->HandlePeerDisconnected(1);
  RunFor(60ms);
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1, 50ms));
  ASSERT_TRUE(cluster.FindGroup(1, kGroup)->IsLeader());
  EXPECT_FALSE(cluster.ConfirmRead(1, kGroup, 1s));
}

TEST_F(HostTest, HeartbeatsOfAllGroupsShareOnePacket) {
  for (GroupId group = 2; group <= 50; ++group) cluster.Bootstrap(group, {1, 2, 3});
  RunFor(2s);
  const uint64_t initial_count = cluster.GetNetwork().GetMessageCount();
  RunFor(1s);
  EXPECT_LT(cluster.GetNetwork().GetMessageCount() - initial_count, 150);
}

TEST_F(HostTest, LaggingFollowerCatchesUpFromTheLeadersDisk) {
  cluster.GetMachine(3).Kill();
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 200));
  StartNode(3);
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 0);
}

TEST_F(HostTest, SnapshotWaitsForTheDeviceLockUntilItIsOverdue) {
  GetDisk(3).GetConditions().is_device_locked = true;
  while (cluster.GetStatus(2, kGroup).snapshot_count == 0) {
    ASSERT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 0);
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
    RunFor(100ms);
  }
  RunFor(1s);
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 0);
  WriteUntilCompacted();
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 1);
}

TEST_F(HostTest, OverdueSnapshotOnNearlyFullDiskWaitsForTheDeviceLockUntilATimeout) {
  GetDisk(3).GetConditions().is_device_locked = true;
  GetDisk(3).GetConditions().capacity_bytes = GetDisk(3).GetUsedBytes() + (32 << 20);
  RunFor(2s);
  WriteUntilCompacted();
  RunFor(60s);
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 0);
  RunFor(70s);
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 1);
}

TEST_F(HostTest, FollowerBehindTheCompactedLogGetsASnapshot) {
  cluster.GetMachine(3).Kill();
  WriteUntilCompacted();
  StartNode(3);
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
  EXPECT_EQ(cluster.GetStatus(3, kGroup).snapshot_count, 1);
}

TEST_F(HostTest, SnapshotTransferStartsAgainAfterALongOutageOfTheBulkConnection) {
  cluster.GetMachine(3).Kill();
  WriteUntilCompacted();
  cluster.GetNetwork().SetFilter([](const simulation::Message& message) {
    return message.kind != simulation::MessageKind::kBulkPeer;
  });
  StartNode(3);
  EXPECT_FALSE(cluster.ConfirmRead(3, kGroup, 15s));
  cluster.GetNetwork().SetFilter(nullptr);
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
}

TEST_F(HostTest, SnapshotTransferStartsAgainAfterALongPauseOfTheFollower) {
  cluster.GetMachine(3).Kill();
  WriteUntilCompacted();
  cluster.GetNetwork().SetFilter([](const simulation::Message& message) {
    return message.kind != simulation::MessageKind::kBulkPeer;
  });
  StartNode(3);
  RunFor(1s);
  cluster.GetMachine(3).Pause();
  RunFor(60s);
  cluster.GetNetwork().SetFilter(nullptr);
  cluster.GetMachine(3).Resume();
  EXPECT_TRUE(cluster.ConfirmRead(3, kGroup));
}

TEST_F(HostTest, DamagedSnapshotIsRebuiltFromTheLeader) {
  WriteUntilCompacted();
  cluster.GetMachine(2).Kill();
  ASSERT_TRUE(GetDisk(2).FlipRandomBit("snapshot-"));
  StartNode(2);
  EXPECT_TRUE(cluster.ConfirmRead(2, kGroup));
  EXPECT_EQ(cluster.GetStatus(2, kGroup).snapshot_count, 1);
}

TEST_F(HostTest, DamagedSnapshotOfTheOnlyReplicaIsFatal) {
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1}));
  WriteUntilCompacted();
  cluster.GetMachine(1).Kill();
  ASSERT_TRUE(GetDisk(1).FlipRandomBit("snapshot-"));
  StartNode(1);
  RunFor(1s);
  EXPECT_THAT(cluster.GetFatalErrors(), testing::ElementsAre(testing::HasSubstr("group 1")));
}

TEST_F(HostTest, MajorityRecoversAfterPowerLossOfAllNodes) {
  WriteUntilCompacted();
  for (const NodeId node : {1, 2, 3}) cluster.GetMachine(node).LosePower();
  for (const NodeId node : {2, 3}) StartNode(node);
  EXPECT_TRUE(cluster.ConfirmRead(2, kGroup, 1s));
}

// Nodes 2 and 3 are a majority, but neither has the committed entries.
TEST_F(HostTest, RestoredCopyDoesNotVote) {
  GetDisk(2).RestoreCopy(CommitWithoutThirdNode());
  ExpectNoProgressUntilFirstNodeReturns();
}

TEST_F(HostTest, DetectedRollbackDoesNotVoteEvenAfterASecondRestart) {
  GetDisk(2).RollBack(CommitWithoutThirdNode());
  StartNode(2);
  RunFor(1s);
  for (const NodeId node : {2, 3}) cluster.GetMachine(node).LosePower();
  StartNode(3);
  ExpectNoProgressUntilFirstNodeReturns();
}

// The old disk names nodes 2 and 3 as the other voters. They were removed since, and their new
// replicas are empty, so only their tombstones lead to the current voters.
TEST_F(HostTest, RestoredCopyFindsTheCurrentVotersThroughReplicasThatWereAddedAgain) {
  const simulation::DiskImage old_disk = GetDisk(1).CopyImage();
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {4}));
  RunFor(100ms);
  // Without their replies, the leader never sends the learners its log.
  for (const NodeId node : {2, 3}) {
    cluster.GetNetwork().BlockOneWay(cluster.GetAddress(node), cluster.GetAddress(4));
  }
  ASSERT_FALSE(cluster.ChangeVoters(kGroup, {2, 3, 4}, 200ms));
  ASSERT_NE(cluster.FindGroup(2, kGroup), nullptr);
  ASSERT_NE(cluster.FindGroup(3, kGroup), nullptr);
  Isolate(4);
  cluster.GetMachine(1).Kill();
  GetDisk(1).RestoreCopy(old_disk);
  StartNode(1);
  RunFor(2s);
  EXPECT_TRUE(cluster.GetStatus(1, kGroup).is_recovering);
}

TEST_F(HostTest, FailedSyncIsFatalAndAcknowledgesNothing) {
  cluster.GetMachine(3).Kill();
  GetDisk(2).GetConditions().fails_syncs = true;
  EXPECT_FALSE(cluster.CommitCommands(kGroup, 1, 1s));
  EXPECT_EQ(cluster.GetFatalErrors().size(), 1);
}

TEST_F(HostTest, LeaderIsMovedToAnotherNodeAndMayReturn) {
  WriteUntilCompacted();
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {2, 3, 4}));
  RunFor(100ms);
  EXPECT_EQ(cluster.FindGroup(1, kGroup), nullptr);
  EXPECT_EQ(GetDisk(1).Open("snapshot-1", FileSystem::OpenMode::kExisting).code(),
            ErrorCode::kNotFound);
  cluster.GetMachine(1).LosePower();
  StartNode(1);
  cluster.Bootstrap(kGroup, {1, 2, 3});
  EXPECT_EQ(cluster.FindGroup(1, kGroup), nullptr);
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 3}));
  EXPECT_TRUE(cluster.ConfirmRead(1, kGroup));
}

TEST_F(HostTest, ReplacedNodeLearnsOfItsRemovalWhenItReturns) {
  cluster.GetMachine(3).Kill();
  ASSERT_TRUE(cluster.ChangeVoters(kGroup, {1, 2, 4}));
  RunFor(1s);
  StartNode(3);
  RunFor(1s);
  EXPECT_EQ(cluster.FindGroup(3, kGroup), nullptr);
}

TEST_F(HostTest, VoterThatMissedTheBootstrapTakesPartWithoutTheLeader) {
  cluster.GetMachine(4).Kill();
  cluster.Bootstrap(2, {2, 3, 4});
  ASSERT_TRUE(cluster.CommitCommands(2, 1));
  cluster.GetMachine(cluster.FindLeader(2)).Kill();
  StartNode(4);
  EXPECT_TRUE(cluster.CommitCommands(2, 1));
}

TEST_F(HostTest, SingleVoterServesAndGrows) {
  cluster.Bootstrap(2, {4});
  EXPECT_TRUE(cluster.CommitCommands(2, 1, 20ms));
  EXPECT_TRUE(cluster.ConfirmRead(4, 2, 1ms));
  EXPECT_TRUE(cluster.ChangeVoters(2, {1, 2, 4}, 200ms));
}

TEST_F(HostTest, GracefulStopHandsOverAndNeverLeadsAgain) {
  bool is_done = false;
  cluster.FindHost(1)->HandOverLeadership(5s, [&] { is_done = true; });
  ASSERT_TRUE(cluster.GetSimulator().RunUntil([&] { return is_done; }, 100ms));
  ASSERT_TRUE(cluster.CommitCommands(kGroup, 1, 20ms));
  cluster.FindGroup(cluster.FindLeader(kGroup), kGroup)->TransferLeadership(1);
  RunFor(1s);
  EXPECT_THAT(cluster.FindLeader(kGroup), testing::AnyOf(2, 3));
}

TEST_F(HostTest, ProposalDuringAnAbortedTransferIsApplied) {
  Isolate(2);
  cluster.FindGroup(1, kGroup)->TransferLeadership(2);
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 3, 300ms));
  EXPECT_EQ(cluster.GetHistory(kGroup).leaders.size(), 1);
}

TEST_F(HostTest, RandomBytesAreDropped) {
  simulation::Random random(1);
  for (int attempt = 0; attempt < 10000; ++attempt) {
    std::string packet(random.GenerateBelow(64), '\1');
    for (size_t index = 1; index < packet.size(); ++index) {
      packet[index] = static_cast<char>(random.Generate());
    }
    cluster.FindHost(1)->HandleMessage(4, packet);
  }
  EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
}

}  // namespace
}  // namespace ridgeway::raft
