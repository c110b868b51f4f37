#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/garbage_fixture.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(GarbageScenarioTest, EachWriteReleasesTheOldLocationsMinusTheNew) {
  Create("/a/f", {1, 2, 3});
  EXPECT_EQ(test_.Wait(StartCall([](auto& client, const auto& done) {
    client.Update("/a/f", {.locations = MakeLocations({3, 4, 2})}, done);
  })),
            kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
  EXPECT_EQ(test_.Wait(StartCall(
                [](auto& client, const auto& done) { client.Update("/a/f", {.size = 1}, done); })),
            kOk);
  EXPECT_EQ(test_.Wait(StartCreate("/a/f", {9})), kExists);
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  EXPECT_EQ(test_.Wait(StartCreate("/a/f", {3, 4, 5}, /*replace=*/true)), kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(2));
  Create("/a/g", {4, 5});
  EXPECT_EQ(test_.Wait(test_.StartRename("/a/g", "/a/f", /*replace=*/true)), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRename("/a/f", "/a/f", /*replace=*/true)), kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(3));
  Create("/b/g", {5});
  EXPECT_EQ(test_.Wait(test_.StartRename("/b/g", "/a/f", /*replace=*/true)), kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(4));
}

TEST_F(GarbageScenarioTest, OldCopiesOfMovedFilesReleaseNothing) {
  CreateFiles("/a/carried", 10);
  CreateFiles("/a/streamed", 1000);
  CreateFiles("/a/split", 100);
  Create("/a/f", {1});
  for (const std::string name : {"carried", "streamed", "f"}) {
    EXPECT_EQ(test_.Wait(test_.StartRename("/a/" + name, "/b/" + name)), kOk);
  }
  EXPECT_EQ(test_.Wait(test_.StartMigrate("/b", 4)), kOk);
  test_.Split("/a/split", 4);
  test_.Merge("/a/split");
  EXPECT_THAT(DrainGarbage(), IsEmpty());
}

TEST_F(GarbageScenarioTest, RemovedTreeReleasesItsFilesOnAllShards) {
  Objects expected = CreateFiles("/a/tree/local/nested", 3000);
  std::ranges::copy(CreateFiles("/a/tree/split", 500), std::back_inserter(expected));
  test_.Mkdir("/a/tree/local/empty");
  test_.Split("/a/tree/split", 4);
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/a/tree")), kOk);
  RestartAllNodes();
  EXPECT_EQ(DrainGarbage(), expected);
}

// Both shards erase a copy of the tree.
TEST_F(GarbageScenarioTest, RemovalDuringAMigrationIsQueuedOnce) {
  const Objects expected = CreateFiles("/a/removed", 50);
  CreateFiles("/a", 6000);
  const Future migration = test_.StartMigrate("/a", 3);
  test_.WaitForState(3, [](const ShardState& state) {
    return state.intents.import() != nullptr && state.intents.import()->staged().chunk_count() > 0;
  });
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/a/removed")), kOk);
  EXPECT_FALSE(migration->has_value());
  EXPECT_EQ(test_.Wait(migration), kOk);
  EXPECT_EQ(DrainGarbage(), expected);
}

TEST_F(GarbageScenarioTest, NewShardGetsTheSettingsWithItsFirstPartition) {
  test_.cluster().AddNode();
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  test_.MkdirOnShard("/new", Scenario::kShardCount + 1);
  ReleaseObjects("/new", {1});
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

TEST_F(GarbageScenarioTest, ReadersShareABacklogAndUnacknowledgedBatchesReturn) {
  ReleaseObjects("/a", {1, 2, 3, 4, 5});
  const GarbageBatch first = *ReadGarbage(2);
  const GarbageBatch second = *ReadGarbage(2);
  EXPECT_THAT(GetObjects(first), ElementsAre(1, 2));
  EXPECT_THAT(GetObjects(second), ElementsAre(3, 4));
  EXPECT_EQ(AcknowledgeGarbage(second), kOk);
  EXPECT_THAT(GetObjects(*ReadGarbage(2)), ElementsAre(5));
  ReleaseObjects("/a", {6});
  EXPECT_THAT(GetObjects(*ReadGarbage(3)), ElementsAre(1, 2, 5));
  RestartAllNodes();
  EXPECT_EQ(AcknowledgeGarbage(first), kOk);
  EXPECT_EQ(AcknowledgeGarbage(second), kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(5, 6));
  EXPECT_EQ(ReadGarbage(0).code(), kInvalidArgument);
  EXPECT_EQ(AcknowledgeGarbage({.receipt = "malformed"}), kInvalidArgument);
}

TEST_F(GarbageScenarioTest, UnacknowledgedBatchHoldsBackOnlyItself) {
  ReleaseObjects("/a", {1});
  ASSERT_THAT(GetObjects(*ReadGarbage()), ElementsAre(1));
  // More than one page of sequences follows the first location.
  for (int round = 0; round < 20; ++round) {
    Objects expected(1000);
    for (uint64_t& object : expected) object = ++last_object_;
    ReleaseObjects("/a", expected);
    ASSERT_THAT(GetObjects(*ReadGarbage()), ElementsAre(1));
    test_.simulator().RunFor(200ms);  // That read has started a verification.
    ASSERT_THAT(GetObjects(*ReadGarbage()), ElementsAre(1));
    const GarbageBatch batch = *ReadGarbage();
    ASSERT_EQ(GetObjects(batch), expected);
    ASSERT_EQ(AcknowledgeGarbage(batch), kOk);
  }
}

// The lagging voter could be the only survivor of its shard, and would still have the file.
TEST_F(GarbageScenarioTest, DeliveryWaitsForEveryVoter) {
  size_t follower_index = 0;
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
    if (replica.state().shard() == 2 && !group.IsLeader()) follower_index = index;
  });
  test_.cluster().GetMachine(follower_index).Kill();
  ReleaseObjects("/a", {1});
  test_.simulator().RunFor(3s);
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  test_.cluster().StartNode(follower_index);
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

TEST_F(GarbageScenarioTest, UnreachableShardStopsNoVerifiedLocationAndIsNotReportedAsEmpty) {
  ReleaseObjects("/a", {1});
  ReleaseObjects("/b", {2});
  ASSERT_THAT(ReadGarbage()->locations, testing::SizeIs(2));  // Both are verified now.
  ReleaseObjects("/b", {3});
  // The leader's own node would reach it without the network.
  test_.simulator().GetNetwork().BlockOneWay(test_.client_address(),
                                             test_.GetLeaderMachine(2).GetAddress());
  test_.BlockCallsTo(2);
  const GarbageBatch batch = *ReadGarbage();
  EXPECT_THAT(GetObjects(batch), ElementsAre(2));
  EXPECT_EQ(AcknowledgeGarbage(batch), kOk);
  EXPECT_EQ(ReadGarbage().code(), kUnavailable);
  test_.UnblockCalls();
  test_.simulator().GetNetwork().Heal();
  EXPECT_THAT(DrainGarbage(), ElementsAre(1, 3));
}

TEST_F(GarbageScenarioTest, DelayOutlastsARestartAndOneWrongClock) {
  Configure(/*enabled=*/true, /*delay_s=*/64);
  ReleaseObjects("/a", {1});
  const TimePoint due_time = test_.simulator().Now() + 64s;
  test_.simulator().RunFor(10s);
  ReleaseObjects("/a", {2});
  RestartAllNodes();
  test_.GetLeaderMachine(2).JumpWallClock(24h);
  test_.simulator().RunFor(due_time - 500ms - test_.simulator().Now());
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  test_.simulator().RunFor(2s);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
  Configure(/*enabled=*/true, /*delay_s=*/0);
  EXPECT_THAT(DrainGarbage(), ElementsAre(2));
}

TEST_F(GarbageScenarioTest, SuspensionIsDurableAndCancelledLocationsAreNeverDelivered) {
  ReleaseObjects("/a", {1});
  EXPECT_THAT(GetObjects(*ReadGarbage()), ElementsAre(1));
  pb::GarbageCommand command;
  command.set_suspend("test");
  RunCommand(command);
  ReleaseObjects("/a", {2, 3});
  RestartAllNodes();
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  pb::SequenceRange& range = *command.mutable_cancel()->add_ranges();
  range.set_first(1);
  range.set_end(2);
  RunCommand(command);
  command.set_resume("test");
  RunCommand(command);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1, 3));
}

TEST_F(GarbageScenarioTest, DisabledQueueKeepsItsLocationsAndTakesNoMore) {
  ReleaseObjects("/a", {1});
  Configure(/*enabled=*/false, /*delay_s=*/0);
  ReleaseObjects("/a", {2});
  CreateFiles("/a/tree", 10);
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/a/tree")), kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

}  // namespace
}  // namespace ridgeway::simulation
