#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

// Starts a write whose replies are lost, and returns once it was applied. Heal lets it finish.
Future StartWithLostReplies(Scenario& test, ShardId shard, absl::FunctionRef<Future()> start) {
  for (const Address& node : test.cluster().GetAddresses()) {
    test.simulator().GetNetwork().BlockOneWay(node, test.client_address());
  }
  const uint64_t entry_count = test.FindLeaderState(shard)->name_space.tree().entry_count();
  Future future = start();
  test.WaitForState(shard, [&](const ShardState& state) {
    return state.name_space.tree().entry_count() != entry_count;
  });
  return future;
}

void RunControl(Scenario& test, const pb::ControlRequest& request) {
  ASSERT_EQ(test.cluster().Control(request).code(), kOk);
}

// Without a replicated result, the client's own create would come back as "exists".
TEST(RetryScenarioTest, CreateKeepsItsResultAcrossFailover) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.Create("/a/route");
  const Future create = StartWithLostReplies(test, 2, [&] { return test.StartCreate("/a/file"); });
  test.GetLeaderMachine(2).Kill();
  test.simulator().GetNetwork().Heal();
  EXPECT_EQ(test.Wait(create), kOk);
}

// The retry table does not migrate, so the retry must be answered by the old owner.
TEST(RetryScenarioTest, RenameKeepsItsResultAcrossMigration) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Create("/a/file");
  const Future rename =
      StartWithLostReplies(test, 2, [&] { return test.StartRename("/a/file", "/b/file"); });
  pb::ControlRequest request;
  request.mutable_migrate()->set_path("/a");
  request.mutable_migrate()->set_destination(4);
  RunControl(test, request);
  test.simulator().GetNetwork().Heal();
  EXPECT_EQ(test.Wait(rename), kOk);
  EXPECT_EQ(test.Lookup("/b/file"), kOk);
}

Request MakeWrite(Scenario& test, Operation operation, std::string_view path, uint64_t sequence) {
  const int64_t now_us = test.GetLeaderMachine(1).GetProcess()->GetLoop().GetWallTimeNs() / 1000;
  return {.operation = operation, .path = path, .write_id = {{7, 7}, sequence, sequence, now_us}};
}

ReceivedReply SendToRoot(Scenario& test, const Request& request) {
  return *test.cluster().Send(test.GetLeaderIndex(1), 1, request);
}

// A delayed duplicate must not delete a newer entry of the same name, however late it comes.
TEST(RetryScenarioTest, DelayedDuplicateIsNeverExecutedAgain) {
  Scenario test;
  test.Create("/file");
  const Request deletion = MakeWrite(test, Operation::kDelete, "/file", 1);
  const ReceivedReply first = SendToRoot(test, deletion);
  test.Create("/file");
  EXPECT_EQ(SendToRoot(test, deletion).entry, first.entry);

  EXPECT_EQ(SendToRoot(test, MakeWrite(test, Operation::kCreate, "/other", 2)).error, kOk);
  EXPECT_EQ(SendToRoot(test, deletion).disposition, Disposition::kExpired);

  test.simulator().RunFor(6min);
  EXPECT_EQ(test.FindLeaderState(1)->retries.GetClientCount(), 0);
  EXPECT_EQ(SendToRoot(test, deletion).disposition, Disposition::kExpired);
  EXPECT_EQ(test.Lookup("/file"), kOk);
  test.Create("/after-the-watermark");
}

// A follower's redirect has no log entry, so only the fence keeps a late duplicate from executing.
TEST(RetryScenarioTest, WriteThatAFollowerRedirectedNeverExecutes) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  Request create = MakeWrite(test, Operation::kCreate, "/a/file", 1);
  create.write_id.obeys_fences = true;
  size_t redirect_count = 0;
  for (size_t index = 0; index < test.cluster().GetAddresses().size(); ++index) {
    redirect_count += test.cluster().Send(index, 1, create)->disposition == Disposition::kNotOwner;
  }
  EXPECT_EQ(redirect_count, 3);

  ASSERT_EQ(test.Wait(test.StartMigrate("/a", 1)), kOk);
  test.Create("/a/other");  // The fence does not stop a client for good.
  EXPECT_EQ(SendToRoot(test, create).disposition, Disposition::kNotOwner);
  test.simulator().RunFor(6min);
  EXPECT_TRUE(test.FindLeaderState(1)->fences.fences().empty());
  EXPECT_EQ(SendToRoot(test, create).disposition, Disposition::kExpired);
  EXPECT_EQ(test.Lookup("/a/file"), kNotFound);
}

TEST(RetryScenarioTest, FenceDoesNotHideAnEarlierExecution) {
  Scenario test;
  test.Mkdir("/a");
  Request create = MakeWrite(test, Operation::kCreate, "/a/file", 1);
  create.write_id.obeys_fences = true;
  const ReceivedReply first = SendToRoot(test, create);
  test.Split("/a", 1);
  ASSERT_EQ(test.Wait(test.StartMigrate("/a", 2)), kOk);
  for (size_t index = 0; index < test.cluster().GetAddresses().size(); ++index) {
    EXPECT_NE(test.cluster().Send(index, 1, create)->disposition, Disposition::kNotOwner);
  }
  EXPECT_EQ(SendToRoot(test, create).entry, first.entry);
}

// Sends `write` to the leader of `shard` until the reply is final.
Disposition SendUntilFinal(Scenario& test, ShardId shard, const Request& write) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    const auto reply = test.cluster().Send(test.GetLeaderIndex(shard), shard, write, 100ms);
    if (reply.ok() && reply->disposition != Disposition::kNotLeader) return reply->disposition;
    test.simulator().RunFor(20ms);
  }
  ADD_FAILURE() << "shard " << shard << " gave no final reply in 100 attempts";
  return Disposition::kExpired;
}

// The rename starts `delay` after a migration of `moved_path`, and its leader then loses power.
Disposition RenameDuringMigration(const std::string& moved_path, Duration delay, uint64_t seed) {
  SCOPED_TRACE(fmt::format("migration of {}, seed {}", moved_path, seed));
  Scenario test(seed);
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Create("/a/file");
  test.simulator().RunFor(3s);  // The fences of the setup end.
  Request rename = MakeWrite(test, Operation::kRename, "/a/file", 1);
  rename.destination = "/b/file";
  rename.replace = true;
  rename.write_id.obeys_fences = true;

  const Future migration = test.StartMigrate(moved_path, 4);
  test.simulator().RunFor(delay);
  std::ignore = test.cluster().Send(test.GetLeaderIndex(2), 2, rename, (1 + seed % 8) * 500us);
  test.GetLeaderMachine(2).LosePower();
  const Disposition disposition = SendUntilFinal(test, 2, rename);
  test.Wait(migration);

  // A second execution would move the new file, and a late first one the old file.
  const bool is_renamed = disposition == Disposition::kAnswered;
  if (is_renamed) test.Create("/a/file");
  EXPECT_EQ(test.Wait(test.StartMigrate("/a", 2)), kOk);
  EXPECT_EQ(SendUntilFinal(test, 2, rename), disposition);
  EXPECT_EQ(test.Lookup("/a/file"), kOk);
  EXPECT_EQ(test.Lookup("/b/file"), is_renamed ? kOk : kNotFound);
  return disposition;
}

TEST(RetryScenarioTest, RenameKeepsItsOutcomeAcrossMigrationFailoverAndFence) {
  std::set<Disposition> dispositions;
  for (const char* moved_path : {"/a", "/b"}) {
    for (uint64_t seed = 0; seed < 48; ++seed) {
      dispositions.insert(RenameDuringMigration(moved_path, seed * 400us, seed));
    }
  }
  EXPECT_TRUE(dispositions.contains(Disposition::kAnswered));
  EXPECT_TRUE(dispositions.contains(Disposition::kNotOwner));
}

// Each write has its own client, whose short timeout makes it send the write again.
TEST(RetryScenarioTest, SlowLogDoesNotFillWithRetransmissions) {
  constexpr size_t kWriteCount = 100;
  Scenario test;
  test.Create("/first");
  std::vector<AsyncClient*> clients;
  for (size_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(test.Lookup("/first"), kOk);
    clients.push_back(test.ReplaceClient());
  }
  for (size_t index = 0; index < test.cluster().GetAddresses().size(); ++index) {
    DiskConditions& disk = test.cluster().GetMachine(index).GetDisk().GetConditions();
    disk.min_latency = disk.max_latency = 100ms;
  }
  const ReplicaMetrics& metrics =
      test.cluster().FindMember(test.GetLeaderIndex(1))->replicas().FindReplica(1)->metrics();
  std::vector<Future> creates;
  for (AsyncClient* client : clients) {
    test.UseClient(client);
    creates.push_back(test.StartCreate(fmt::format("/file-{}", creates.size())));
    test.simulator().RunFor(10ms);
  }
  for (const Future& create : creates) EXPECT_EQ(test.Wait(create), kOk);
  test.simulator().RunFor(1s);
  EXPECT_GT(metrics.write_count, kWriteCount * 3 / 2);
  EXPECT_LT(metrics.applied_write_count, kWriteCount * 5 / 4);
}

TEST(RetryScenarioTest, EquallySlowDisksKeepTheirLeaders) {
  Scenario test;
  const size_t leader_index = test.GetLeaderIndex(1);
  for (size_t index = 0; index < test.cluster().GetNodeCount(); ++index) {
    DiskConditions& disk = test.cluster().GetMachine(index).GetDisk().GetConditions();
    disk.min_latency = disk.max_latency = 150ms;
  }
  for (int index = 0; index < 30; ++index) {
    test.Create(fmt::format("/file-{}", index));
    ASSERT_EQ(test.cluster().FindLeaderIndex(1), leader_index);
  }
}

// Any reply brings the new route, so the shard that shed the partition sees none of its requests.
TEST(RetryScenarioTest, ClientLearnsAMigrationFromAnotherShard) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Create("/a/file");
  AsyncClient* const client = test.ReplaceClient();
  test.UseClient(client);
  pb::ControlRequest request;
  request.mutable_migrate()->set_path("/a");
  request.mutable_migrate()->set_destination(4);
  RunControl(test, request);
  test.simulator().RunFor(1s);
  EXPECT_EQ(test.Lookup("/b/missing"), kNotFound);
  const uint64_t redirect_count = client->GetStatistics().redirect_count;
  EXPECT_EQ(test.Lookup("/a/file"), kOk);
  EXPECT_EQ(client->GetStatistics().redirect_count, redirect_count);
}

TEST(RetryScenarioTest, WaitingWriteIsAnsweredWhenTheLeadershipEnds) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/a/b", 3);
  test.WaitUntilQuiescent();
  test.BlockCallsTo(3);
  const Future rename = test.StartRename("/a", "/z");
  test.WaitForState(2, [](const ShardState& state) { return state.intents.has_locks(); });
  const size_t index = test.GetLeaderIndex(2);
  test.GetLeaderMachine(2).GetProcess()->GetLoop().StartTimer(
      20ms, [&] { test.cluster().StopNode(index); });
  const Result<ReceivedReply> reply =
      test.cluster().Send(index, 2, MakeWrite(test, Operation::kCreate, "/a/file", 1), 100ms);
  ASSERT_TRUE(reply.ok());
  EXPECT_EQ(reply->disposition, Disposition::kNotLeader);
  test.UnblockCalls();
  test.Wait(rename);
  test.simulator().RunFor(2s);
  test.cluster().StartNode(index);
}

// A watermark that followed the jump would refuse every write for a year.
TEST(RetryScenarioTest, TemporaryClockJumpDoesNotRaiseTheWatermark) {
  Scenario test;
  test.simulator().RunFor(310s);
  test.Create("/before");
  Machine& leader = test.GetLeaderMachine(1);
  leader.JumpWallClock(365 * 24h);
  test.simulator().RunFor(40s);
  leader.JumpWallClock(-365 * 24h);
  test.Create("/after");
}

// The followers' clocks limit the watermark, and the shard still forgets old clients.
TEST(RetryScenarioTest, LeaderClockThatStaysAheadDoesNotRaiseTheWatermark) {
  Scenario test;
  test.Create("/file");
  const Request deletion = MakeWrite(test, Operation::kDelete, "/file", 1);
  ASSERT_EQ(SendToRoot(test, deletion).error, kOk);
  Machine& leader = test.GetLeaderMachine(1);
  leader.JumpWallClock(365 * 24h);
  test.simulator().RunFor(4min);
  test.Create("/file");
  test.simulator().RunFor(3min);
  test.Create("/while-ahead");
  EXPECT_EQ(SendToRoot(test, deletion).disposition, Disposition::kExpired);
  leader.JumpWallClock(-365 * 24h);
  test.Create("/after");
  EXPECT_EQ(test.Lookup("/file"), kOk);
}

}  // namespace
}  // namespace ridgeway::simulation
