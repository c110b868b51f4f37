// One test for each condition under which a follower may confirm its log without the leader.

#include <gmock/gmock.h>

#include "unit/raft/core_group.h"

namespace ridgeway::raft {
namespace {

using Envelope = CoreGroup::Envelope;

void ProposeTo(CoreGroup& group, NodeId leader, const std::vector<NodeId>& nodes) {
  group.Connect(nodes);
  group.GetLeader(leader).Propose("command");
  group.Settle();
}

bool IsLogConfirmed(CoreGroup& group, NodeId node, ReadTicket ticket) {
  return group.GetConsensus(node).GetPositionRounds().TakeConfirmed() == ticket;
}

// Starts a read, and lets its request to the leader become overdue `retry_count` times.
ReadTicket StartRead(CoreGroup& group, NodeId node, int retry_count = 1) {
  const ReadTicket ticket = group.GetConsensus(node).GetReads().RequestRead();
  group.Settle();
  for (int count = 0; count < retry_count; ++count) group.Tick(node);
  return ticket;
}

// Passes only the position rounds between `asker` and `voter`, without any entries.
void ConnectPositionRounds(CoreGroup& group, NodeId asker, NodeId voter) {
  group.SetFilter([=](const Envelope& envelope) {
    const Message message = envelope.Decode();
    return std::minmax(envelope.sender, envelope.receiver) == std::minmax(asker, voter) &&
           message.type >= MessageType::kPositionRequest && message.payload.empty();
  });
}

TEST(PositionRoundsTest, TwoOfThreeVotersConfirmWithoutInferringACommit) {
  CoreGroup group(3);
  ProposeTo(group, 1, {1, 2, 3});
  const LogIndex commit_index = group.GetState(2).commit_index;
  ASSERT_LT(commit_index, group.GetState(2).log.GetLastIndex());
  group.Connect({2, 3});
  EXPECT_TRUE(IsLogConfirmed(group, 2, StartRead(group, 2)));
  EXPECT_EQ(group.GetState(2).commit_index, commit_index);
  EXPECT_TRUE(IsLogConfirmed(group, 2, StartRead(group, 2, /*retry_count=*/0)));
}

TEST(PositionRoundsTest, FiveVotersNeedThree) {
  CoreGroup group(5);
  group.Connect({2, 3});
  EXPECT_FALSE(IsLogConfirmed(group, 2, StartRead(group, 2)));
  group.Connect({2, 3, 4});
  EXPECT_TRUE(IsLogConfirmed(group, 2, StartRead(group, 2)));
}

TEST(PositionRoundsTest, ShorterLogIsConfirmedOnlyAfterItHasFetchedTheMissingEntries) {
  CoreGroup group(3);
  ProposeTo(group, 1, {1, 3});
  ConnectPositionRounds(group, 2, 3);
  const ReadTicket ticket = StartRead(group, 2);
  EXPECT_FALSE(IsLogConfirmed(group, 2, ticket));
  group.Connect({2, 3});
  group.Tick(2);
  EXPECT_TRUE(IsLogConfirmed(group, 2, ticket));
  EXPECT_EQ(group.CopyDisk(2).entries, group.CopyDisk(1).entries);
}

TEST(PositionRoundsTest, LongerLogOfAnEarlierTermIsNotConfirmed) {
  CoreGroup group(3);
  for (int count = 0; count < 5; ++count) ProposeTo(group, 1, {1});
  group.Connect({2, 3});
  group.Campaign(3);
  ProposeTo(group, 3, {2, 3});
  group.GetConsensus(1).StepDown();
  ConnectPositionRounds(group, 1, 2);
  EXPECT_FALSE(IsLogConfirmed(group, 1, StartRead(group, 1)));
}

TEST(PositionRoundsTest, ReportFromBeforeTheReadDoesNotCount) {
  CoreGroup group(3);
  group.SetFilter([](const Envelope& envelope) { return envelope.receiver == 3; });
  StartRead(group, 2);
  const std::vector<Envelope> old_messages = group.TakeUndelivered();
  ProposeTo(group, 1, {1, 3});
  const ReadTicket ticket = StartRead(group, 2);
  for (const Envelope& envelope : old_messages) {
    if (envelope.sender == 3) group.Deliver(envelope);
  }
  EXPECT_EQ(group.GetConsensus(2).GetPositionRounds().TakeConfirmed(), ticket - 1);
}

TEST(PositionRoundsTest, VoterWithAnOldDiskDoesNotHideAnEntryThatItAcknowledged) {
  CoreGroup group(3);
  const PersistentState old_disk = group.CopyDisk(3);
  ProposeTo(group, 1, {1, 3});
  ConnectPositionRounds(group, 2, 3);
  group.Restart(3, old_disk, /*is_copy=*/true);
  EXPECT_FALSE(IsLogConfirmed(group, 2, StartRead(group, 2)));

  group.SetFilter([](const Envelope& envelope) {
    const MessageType type = envelope.Decode().type;
    return type == MessageType::kRecoveryQuery || type == MessageType::kRecoveryReply;
  });
  group.Tick(3);
  ASSERT_FALSE(group.GetState(3).is_recovering);
  ASSERT_EQ(group.GetState(3).log.GetLast(), group.GetState(2).log.GetLast());
  ConnectPositionRounds(group, 2, 3);
  EXPECT_FALSE(IsLogConfirmed(group, 2, StartRead(group, 2)));
  EXPECT_FALSE(IsLogConfirmed(group, 3, StartRead(group, 3)));
}

TEST(PositionRoundsTest, RemovedVoterDoesNotCount) {
  CoreGroup group(4);
  group.Connect({1, 2, 3});
  group.GetLeader(1).StepTowardVoters({1, 2, 3}, {});
  group.Settle();
  ASSERT_THAT(group.GetState(2).GetVoters(), testing::ElementsAre(1, 2, 3));
  ProposeTo(group, 1, {1, 3});
  group.Connect({2, 4});
  EXPECT_FALSE(IsLogConfirmed(group, 2, StartRead(group, 2)));
}

}  // namespace
}  // namespace ridgeway::raft
