#include "simulation/scenarios/scenario.h"

// Each test pauses a leader at the instant at which it has acknowledged a change. Its followers
// then have the entry, and do not know that it is committed.
namespace ridgeway::simulation {
namespace {

class LeaderlessReadTest : public testing::Test {
 protected:
  LeaderlessReadTest() {
    test.MkdirOnShard("/a", 2);
    test.MkdirOnShard("/b", 3);
    test.Mkdir("/a/directory");
    test.Create("/a/directory/file");
    test.Create("/b/file");
    test.simulator().RunFor(1s);
  }

  void PauseLeader() {
    const size_t leader_index = test.GetLeaderIndex(2);
    while (follower_index_ == leader_index ||
           test.cluster().FindMember(follower_index_)->replicas().FindReplica(2) == nullptr) {
      ++follower_index_;
    }
    Machine& leader = test.cluster().GetMachine(leader_index);
    leader.Pause();
    test.simulator().Schedule(1s, [&leader] { leader.Resume(); });
  }

  // Returns unavailable unless the follower answers long before an election.
  ErrorCode ReadFromFollower(std::string_view path, Operation operation = Operation::kLookup) {
    const Result<ReceivedReply> reply =
        test.cluster().Send(follower_index_, 2, {.operation = operation, .path = path}, 10ms);
    return reply.ok() && reply->disposition == Disposition::kAnswered ? reply->error
                                                                      : ErrorCode::kUnavailable;
  }

  Scenario test;

 private:
  size_t follower_index_ = 0;
};

TEST_F(LeaderlessReadTest, OnlyReadsThatAnUnappliedWriteChangesWait) {
  test.Create("/a/new");
  PauseLeader();
  EXPECT_EQ(ReadFromFollower("/a/directory/file"), ErrorCode::kOk);
  EXPECT_EQ(ReadFromFollower("/a/missing"), ErrorCode::kNotFound);
  EXPECT_EQ(ReadFromFollower("/a/directory", Operation::kList), ErrorCode::kOk);
  EXPECT_EQ(ReadFromFollower("/a/new"), ErrorCode::kUnavailable);
  EXPECT_EQ(ReadFromFollower("/a", Operation::kList), ErrorCode::kUnavailable);
}

TEST_F(LeaderlessReadTest, UnappliedRenameCoversThePathsBelowBothNames) {
  ASSERT_EQ(test.Wait(test.StartRename("/a/directory", "/a/renamed")), ErrorCode::kOk);
  PauseLeader();
  EXPECT_EQ(ReadFromFollower("/a/directory/file"), ErrorCode::kUnavailable);
  EXPECT_EQ(ReadFromFollower("/a/renamed/file"), ErrorCode::kUnavailable);
  EXPECT_EQ(ReadFromFollower("/a/missing"), ErrorCode::kNotFound);
}

TEST_F(LeaderlessReadTest, RenameFromAnotherShardIsNotMissed) {
  ASSERT_EQ(test.Wait(test.StartRename("/b/file", "/a/moved")), ErrorCode::kOk);
  PauseLeader();
  EXPECT_NE(ReadFromFollower("/a/moved"), ErrorCode::kNotFound);
  EXPECT_EQ(ReadFromFollower("/a/missing"), ErrorCode::kNotFound);
}

// Here no later message of the leader can tell the followers that the prepare is committed.
TEST_F(LeaderlessReadTest, UnappliedPrepareCoversTheDestinationOfARename) {
  const auto rename = test.StartRename("/b/file", "/a/moved");
  test.WaitForState(2, [](const ShardState& state) { return state.intents.has_locks(); });
  PauseLeader();
  ASSERT_EQ(test.Wait(rename), ErrorCode::kOk);
  EXPECT_EQ(ReadFromFollower("/a/moved"), ErrorCode::kUnavailable);
  EXPECT_EQ(ReadFromFollower("/a/missing"), ErrorCode::kNotFound);
}

TEST_F(LeaderlessReadTest, UnappliedDecisionCoversThePathsOfItsIntents) {
  ASSERT_EQ(test.Wait(test.StartRename("/a/directory", "/b/moved")), ErrorCode::kOk);
  PauseLeader();
  EXPECT_EQ(ReadFromFollower("/a/directory/file"), ErrorCode::kUnavailable);
}

TEST_F(LeaderlessReadTest, PartitionIsNotServedAfterAnUnappliedHandover) {
  const uint64_t migration_count = test.FindLeaderState(2)->counters.migrations();
  test.StartMigrate("/a", 3);
  test.WaitForState(
      2, [=](const ShardState& state) { return state.counters.migrations() > migration_count; });
  PauseLeader();
  EXPECT_EQ(ReadFromFollower("/a/directory/file"), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace ridgeway::simulation
