// Interleavings that need exact control of messages and syncs.

#include <gmock/gmock.h>

#include "unit/raft/core_group.h"

namespace ridgeway::raft {
namespace {

using Envelope = CoreGroup::Envelope;

void Propose(CoreGroup& group, NodeId leader, std::string_view command) {
  group.GetLeader(leader).Propose(command);
  group.Settle();
}

ReadTicket StartRead(CoreGroup& group, NodeId node) {
  const ReadTicket ticket = group.GetConsensus(node).GetReads().RequestRead();
  group.Settle();
  return ticket;
}

std::optional<ReadTicket> TakeConfirmed(CoreGroup& group, NodeId node) {
  return group.GetConsensus(node).GetReads().TakeConfirmed();
}

void DeliverAll(CoreGroup& group, const std::vector<Envelope>& envelopes) {
  for (const Envelope& envelope : envelopes) group.Deliver(envelope);
  group.Settle();
}

void HoldMessagesTo(CoreGroup& group, NodeId node) {
  group.SetFilter([node](const Envelope& envelope) { return envelope.receiver != node; });
}

TEST(ConsensusTest, EntryCommitsOnlyWhenAMajorityHasSyncedIt) {
  CoreGroup group(3);
  for (const NodeId node : {1, 2}) group.SetDiskStalled(node, true);
  Propose(group, 1, "a");
  EXPECT_EQ(group.GetState(1).commit_index, 2);
  group.SetDiskStalled(2, false);
  group.Settle();
  EXPECT_EQ(group.GetState(1).commit_index, 3);
}

TEST(ConsensusTest, AppendThatOvertakesAnotherKeepsItsSyncRequest) {
  CoreGroup group(3);
  HoldMessagesTo(group, 2);
  Propose(group, 1, "a");
  group.GetLeader(1).Propose("b");
  group.GetLeader(1).GetReplicator().RequestSync();
  group.Settle();
  std::vector<Envelope> appends = group.TakeUndelivered();
  std::ranges::reverse(appends);
  DeliverAll(group, appends);
  EXPECT_EQ(group.GetSyncRequestIndex(2), group.GetState(1).log.GetLastIndex());
}

// A restarted node has a matching log long before it has replayed it.
TEST(ConsensusTest, LeadershipIsNotTransferredToAFollowerThatIsBehindInApply) {
  CoreGroup group(3, {.max_candidate_backlog_bytes = 1000});
  group.SetApplyStalled(2, true);
  Propose(group, 1, std::string(2000, 'a'));
  for (const bool is_stalled : {true, false}) {
    group.SetApplyStalled(2, is_stalled);
    group.Tick(1);
    group.Tick(1);
    group.GetLeader(1).TransferLeadership(2);
    group.Settle();
    EXPECT_EQ(group.GetState(3).leader, is_stalled ? 1 : 2);
  }
}

TEST(ConsensusTest, VoteIsSentOnlyAfterItsSync) {
  CoreGroup group(3);
  group.Connect({2, 3});
  group.SetDiskStalled(3, true);
  group.Campaign(2);
  EXPECT_EQ(group.GetState(2).role, Role::kCandidate);
  group.SetDiskStalled(3, false);
  group.Settle();
  EXPECT_EQ(group.GetState(2).role, Role::kLeader);
}

TEST(ConsensusTest, CandidateWithoutACommittedEntryLosesToTheVoterThatHasIt) {
  CoreGroup group(3);
  group.Connect({1, 2});
  Propose(group, 1, "a");
  group.Connect({2, 3});
  group.Campaign(3);
  EXPECT_EQ(group.GetState(3).election_count, 0);
  group.Campaign(2);
  EXPECT_EQ(group.GetState(3).leader, 2);
}

TEST(ConsensusTest, UncommittedSuffixOfADeposedLeaderIsReplaced) {
  CoreGroup group(3);
  group.Connect({2, 3});
  for (int count = 0; count < 10; ++count) Propose(group, 1, "lost");
  group.Campaign(2);
  Propose(group, 2, "kept");
  group.Connect({1, 2, 3});
  group.Tick(2);
  group.Tick(2);
  EXPECT_EQ(group.CopyDisk(1).entries, group.CopyDisk(2).entries);
  EXPECT_EQ(group.GetState(1).commit_index, 4);
}

// Figure 8 of the Raft paper: node 3 could still overwrite index 3, which nodes 1 and 2 hold.
TEST(ConsensusTest, EntryOfAnEarlierTermIsNotCommittedByCountingReplicas) {
  CoreGroup group(3, {.max_append_bytes = 1, .max_inflight_bytes = 1});
  group.Connect({});
  Propose(group, 1, "a");
  group.GetConsensus(1).StepDown();
  group.SetFilter([](const Envelope& envelope) {
    return envelope.Decode().type != MessageType::kAppend && envelope.sender != 1;
  });
  group.Campaign(3);
  group.SetFilter([](const Envelope& envelope) {
    const Message message = envelope.Decode();
    return envelope.sender != 3 && (message.type != MessageType::kAppend ||
                                    message.payload.empty() || message.position.index < 3);
  });
  group.Campaign(1);
  group.Tick(1);
  ASSERT_EQ(group.GetState(1).role, Role::kLeader);
  ASSERT_EQ(group.GetState(2).log.GetLast(), (LogPosition{2, 3}));
  EXPECT_EQ(group.GetState(1).commit_index, 2);
}

TEST(ConsensusTest, SmallAppendsWaitOnlyWhileTheBatchIsOpen) {
  CoreGroup group(3);
  HoldMessagesTo(group, 1);
  group.GetConsensus(1).GetConditions().is_append_batch_open = true;
  for (int count = 0; count < 20; ++count) Propose(group, 1, "a");
  EXPECT_EQ(group.GetState(2).log.GetLastIndex(), 2);
  Propose(group, 1, std::string(32 << 10, 'a'));
  EXPECT_EQ(group.GetState(2).log.GetLastIndex(), 23);
  EXPECT_EQ(group.TakeUndelivered().size(), 2);
  group.GetConsensus(1).GetConditions().is_append_batch_open = false;
  for (int count = 0; count < 20; ++count) Propose(group, 1, "a");
  EXPECT_EQ(group.GetState(2).log.GetLastIndex(), 43);
}

TEST(ConsensusTest, DuplicateOfAnEarlierAcknowledgementConfirmsNoRead) {
  CoreGroup group(3);
  HoldMessagesTo(group, 1);
  const ReadTicket first_ticket = StartRead(group, 1);
  const std::vector<Envelope> replies = group.TakeUndelivered();
  StartRead(group, 1);
  DeliverAll(group, replies);
  EXPECT_EQ(TakeConfirmed(group, 1), first_ticket);
  DeliverAll(group, replies);
  EXPECT_EQ(TakeConfirmed(group, 1), std::nullopt);
}

// Tickets start at 1 in every boot.
TEST(ConsensusTest, ReadReplyToAnEarlierBootIsIgnored) {
  CoreGroup group(3);
  HoldMessagesTo(group, 2);
  StartRead(group, 2);
  const std::vector<Envelope> replies = group.TakeUndelivered();
  group.Restart(2, group.CopyDisk(2), /*is_copy=*/false);
  group.Connect({1, 2, 3});
  group.Tick(1);
  HoldMessagesTo(group, 2);
  const ReadTicket ticket = StartRead(group, 2);
  DeliverAll(group, replies);
  EXPECT_EQ(TakeConfirmed(group, 2), std::nullopt);
  DeliverAll(group, group.TakeUndelivered());
  EXPECT_EQ(TakeConfirmed(group, 2), ticket);
}

TEST(ConsensusTest, FollowerReadNeedsARoundOnlyBeyondThreeVoters) {
  for (const NodeId node_count : {3, 5}) {
    CoreGroup group(node_count);
    const ReadTicket ticket = StartRead(group, 2);
    EXPECT_EQ(TakeConfirmed(group, 2), ticket);
    EXPECT_EQ(group.GetState(1).read_round_count, node_count == 3 ? 0 : 1);
  }
}

// Node 2 has forgotten that it elected node 3, and would otherwise give node 1 a second quorum.
TEST(ConsensusTest, AppendsThatArriveInReverseOrderInOnePollAreNotRejected) {
  CoreGroup group(3);
  group.Connect({1, 3});
  Propose(group, 1, "a");
  Propose(group, 1, "b");
  std::vector<Envelope> appends = group.TakeUndelivered();
  std::ranges::reverse(appends);
  for (const Envelope& append : appends) group.GetConsensus(2).HandleMessage(1, append.Decode());
  group.Settle();
  EXPECT_EQ(group.GetState(2).log.GetLast(), group.GetState(1).log.GetLast());
  for (const Envelope& reply : group.TakeUndelivered()) {
    EXPECT_FALSE(reply.Decode().HasFlag(kRejected));
  }
}

TEST(ConsensusTest, OldDiskDoesNotAcknowledgeADeposedLeader) {
  CoreGroup group(3);
  const PersistentState old_disk = group.CopyDisk(2);
  group.Connect({2, 3});
  group.Campaign(3);
  group.Restart(2, old_disk, /*is_copy=*/true);
  group.Connect({1, 2});
  Propose(group, 1, "a");
  StartRead(group, 1);
  EXPECT_EQ(group.GetState(2).log.GetLastIndex(), 3);
  EXPECT_EQ(group.GetState(1).commit_index, 2);
  EXPECT_EQ(TakeConfirmed(group, 1), std::nullopt);
}

TEST(ConsensusTest, OldDiskRecoversFromAConfirmedLeaderWhileAVoterIsDown) {
  CoreGroup group(5);
  const PersistentState old_disk = group.CopyDisk(2);
  Propose(group, 1, "a");
  group.Connect({1, 2, 3, 4});
  group.Restart(2, old_disk, /*is_copy=*/true);
  for (int count = 0; count < 5; ++count) group.Tick(1);
  EXPECT_FALSE(group.GetState(2).is_recovering);
  EXPECT_EQ(group.CopyDisk(2).entries, group.CopyDisk(1).entries);
  // It may have voted for node 5 in term 3, so its support counts only from term 4.
  group.Connect({2, 3, 4});
  group.Campaign(3);
  EXPECT_EQ(group.GetState(3).role, Role::kCandidate);
  group.Campaign(3);
  EXPECT_EQ(group.GetState(3).role, Role::kLeader);
}

// Each pre-vote is sent twice, and a candidate with a short log makes the others campaign early.
TEST(ConsensusTest, StaleCandidateDoesNotMakeASupporterCampaign) {
  CoreGroup group(5);
  group.Connect({1, 2, 3});
  Propose(group, 1, "a");
  group.Connect({});
  group.Campaign(5);
  std::vector<Envelope> stale_requests = group.TakeUndelivered();
  std::erase_if(stale_requests, [](const Envelope& envelope) {
    return envelope.sender != 5 || envelope.receiver != 2;
  });
  ASSERT_FALSE(stale_requests.empty());
  group.Connect({2, 3});
  group.Campaign(3);
  group.GetConsensus(2).GetConditions().suspicion_time = {};
  DeliverAll(group, stale_requests);
  EXPECT_EQ(group.GetState(2).role, Role::kFollower);
  EXPECT_EQ(group.GetState(3).role, Role::kPreCandidate);
}

// Node 4 has fetched its own removal from another follower, and is the only one that still has it.
TEST(ConsensusTest, RemovedVoterWithTheLongestLogPassesItOn) {
  CoreGroup group(4);
  group.Connect({});
  group.GetLeader(1).StepTowardVoters({1, 2, 3}, {});
  group.Settle();
  Envelope append = group.TakeUndelivered().at(0);
  append.receiver = 4;
  DeliverAll(group, {append});
  ASSERT_FALSE(group.GetState(4).IsVoter());
  group.Connect({2, 3, 4});
  group.Campaign(2);
  group.Tick(4);
  EXPECT_NE(group.GetState(4).role, Role::kLeader);
  group.Campaign(2);
  EXPECT_EQ(group.GetState(2).role, Role::kLeader);
}

// Node 3 takes its vote floor from the leader, whose own disk is restored later.
TEST(ConsensusTest, VoteFloorFromTheLeaderDoesNotHideAVoterFromItsRecovery) {
  CoreGroup group(4);
  const PersistentState old_leader_disk = group.CopyDisk(1);
  const PersistentState old_follower_disk = group.CopyDisk(3);
  Propose(group, 1, "a");
  group.Restart(3, old_follower_disk, /*is_copy=*/true);
  group.SetFilter([](const Envelope& envelope) {
    const Message message = envelope.Decode();
    const bool has_entries = message.type == MessageType::kAppend && !message.payload.empty();
    return envelope.receiver != 3 || (envelope.sender != 4 && !has_entries);
  });
  for (int tick_count = 0; tick_count < 5; ++tick_count) group.Tick(1);
  ASSERT_FALSE(group.GetState(3).is_recovering);
  Propose(group, 1, "b");

  group.Connect({1, 3});
  group.Restart(1, old_leader_disk, /*is_copy=*/true);
  group.Settle();
  EXPECT_TRUE(group.GetState(1).is_recovering);
}

// The replica's creator may have left the group before this replica did.
TEST(ConsensusTest, EmptyReplicaQueriesTheVotersThatItsRecoveryFound) {
  CoreGroup group(4);
  group.Connect({1, 2, 3});
  group.GetLeader(1).StepTowardVoters({1, 2, 3}, {});
  group.Settle();
  group.Restart(4, {.metadata = {.creator = 2}}, /*is_copy=*/true);
  group.SetFilter([](const Envelope& envelope) {
    const MessageType type = envelope.Decode().type;
    return type == MessageType::kRecoveryQuery || type == MessageType::kRecoveryReply;
  });
  group.Settle();
  ASSERT_FALSE(group.GetState(4).is_recovering);
  group.TakeUndelivered();
  group.Campaign(4);
  std::vector<NodeId> queried_nodes;
  for (const Envelope& envelope : group.TakeUndelivered()) {
    if (envelope.Decode().type != MessageType::kMembershipQuery) continue;
    InsertNode(queried_nodes, envelope.receiver);
  }
  EXPECT_THAT(queried_nodes, testing::ElementsAre(1, 2, 3));
}

TEST(ConsensusTest, FollowersLearnTheCommitOfAMembershipWithoutAHeartbeat) {
  CoreGroup group(4);
  group.GetLeader(1).StepTowardVoters({1, 2, 3}, {});
  group.Settle();
  for (const NodeId node : {1, 2, 3}) {
    EXPECT_THAT(group.GetState(node).GetCommittedMembership().membership.voters,
                testing::ElementsAre(1, 2, 3));
  }
}

TEST(ConsensusTest, SecondMembershipChangeWaitsForTheFirstToCommit) {
  CoreGroup group(5);
  HoldMessagesTo(group, 1);
  for (int count = 0; count < 2; ++count) {
    group.GetLeader(1).StepTowardVoters({1, 2, 3}, {});
    group.Settle();
  }
  EXPECT_THAT(group.GetState(1).GetVoters(), testing::ElementsAre(1, 2, 3, 5));
}

}  // namespace
}  // namespace ridgeway::raft
