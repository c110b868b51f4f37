#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

bool IsImporting(const ShardState& state) {
  return state.intents.import() != nullptr && state.intents.import()->staged().chunk_count() > 0;
}

bool IsHolding(const ShardState& state) {
  return std::ranges::any_of(state.name_space.partitions().FindBelow("/"),
                             [](const Partition* partition) { return partition->outgoing.held; });
}

TEST(MigrationScenarioTest, WritesDuringTheCopyReachTheDestination) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.Mkdir("/a/removed/nested");
  test.Mkdir("/a/moved");
  test.CreateFiles("/a", 6000);
  const Future migration = test.StartMigrate("/a", 3);
  test.WaitForState(3, IsImporting);
  std::vector<Future> writes = {test.StartRemoveTree("/a/removed"),
                                test.StartRename("/a/moved", "/a/renamed")};
  for (int index = 0; index < 200; ++index) {
    writes.push_back(test.StartDelete(fmt::format("/a/file-{}", index)));
    writes.push_back(test.StartCreate(fmt::format("/a/new-{}", index)));
    test.simulator().RunFor(100us);
  }
  for (const Future& write : writes) EXPECT_EQ(test.Wait(write), kOk);
  EXPECT_EQ(test.Wait(migration), kOk);
  EXPECT_EQ(test.FindLeaderState(2)->counters.aborted_migrations(), 0);
  EXPECT_EQ(test.Walk("/a").size(), 6001);
  test.WaitUntilQuiescent();
  EXPECT_EQ(test.FindLeaderState(2)->name_space.tree().entry_count(), 0);
}

// A frozen export that waits for its destination would block the subtree for as long.
TEST(MigrationScenarioTest, UnresponsiveDestinationReleasesTheHold) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.Create("/a/file");
  const Future migration = test.StartMigrate("/a", 3);
  test.WaitForState(3, [](const ShardState& state) { return state.intents.import() != nullptr; });
  test.BlockCallsTo(3);
  test.WaitForState(2, IsHolding);
  const TimePoint start = test.simulator().Now();
  EXPECT_EQ(test.Lookup("/a/file"), kOk);
  EXPECT_LT(test.simulator().Now() - start, 20ms);
  test.Create("/a/during-the-hold");
  EXPECT_LT(test.simulator().Now() - start, 300ms);
  EXPECT_EQ(test.FindLeaderState(2)->counters.aborted_migrations(), 1);
  test.UnblockCalls();
  EXPECT_EQ(test.Wait(migration), kOk);
  EXPECT_EQ(test.Lookup("/a/during-the-hold"), kOk);
}

// The old owner's deposed leader must not answer from the entries that it still has.
TEST(MigrationScenarioTest, ResumedLeaderOfTheOldOwnerServesNoStaleEntry) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.Create("/a/file");
  const size_t old_index = test.GetLeaderIndex(2);
  Machine& old_leader = test.cluster().GetMachine(old_index);
  old_leader.Pause();
  EXPECT_EQ(test.Wait(test.StartMigrate("/a", 3)), kOk);
  EXPECT_EQ(test.Wait(test.StartDelete("/a/file")), kOk);
  for (const Address& node : test.cluster().GetAddresses()) {
    test.simulator().GetNetwork().BlockOneWay(node, old_leader.GetAddress());
  }
  old_leader.Resume();
  const Result<ReceivedReply> reply = test.cluster().Send(old_index, 2, {.path = "/a/file"});
  EXPECT_NE(reply->disposition, Disposition::kAnswered);
  test.simulator().GetNetwork().Heal();
}

TEST(MigrationScenarioTest, RenameAboveThePartitionDoesNotAbortTheCopy) {
  Scenario test;
  test.MkdirOnShard("/top/a", 2);
  test.CreateFiles("/top/a", 10000);
  test.StartMigrate("/top/a", 3);
  test.WaitForState(3, IsImporting);
  EXPECT_EQ(test.Wait(test.StartRename("/top", "/renamed")), kOk);
  test.WaitForState(3, [](const ShardState& state) {
    return state.name_space.partitions().FindBelow("/renamed/a").size() == 1;
  });
  EXPECT_EQ(test.FindLeaderState(2)->counters.aborted_migrations(), 0);
  EXPECT_EQ(test.Walk("/renamed/a").size(), 10000);
}

TEST(MigrationScenarioTest, RemovalDoesNotWaitForTheCopy) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.CreateFiles("/a", 10000);
  const Future migration = test.StartMigrate("/a", 3);
  test.WaitForState(3, IsImporting);
  EXPECT_EQ(test.Wait(test.StartRemoveTree("/a")), kOk);
  EXPECT_EQ(test.Wait(migration), kNotFound);
  test.WaitUntilQuiescent();
  EXPECT_EQ(test.FindLeaderState(2)->name_space.tree().entry_count(), 0);
  EXPECT_EQ(test.FindLeaderState(3)->name_space.tree().entry_count(), 0);
}

// The first owner may still be reclaiming its copy, under the same directory keys.
TEST(MigrationScenarioTest, PartitionReturnsToItsFirstOwner) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.CreateFiles("/a", 10000);
  EXPECT_EQ(test.Wait(test.StartMigrate("/a", 3)), kOk);
  EXPECT_EQ(test.Wait(test.StartDelete("/a/file-9")), kOk);
  EXPECT_EQ(test.Wait(test.StartMigrate("/a", 2)), kOk);
  test.WaitUntilQuiescent();
  EXPECT_EQ(test.Walk("/a").size(), 9999);
}

TEST(MigrationScenarioTest, RepeatedSplitDoesNotCountItsExistingFragments) {
  Scenario test;
  test.Mkdir("/a");
  pb::ShardRequest request;
  request.mutable_admin()->mutable_split()->set_path("/a");
  for (NameHash hash = 1; hash <= kMaxPartitionsPerShard / 2; ++hash) {
    request.mutable_admin()->mutable_split()->add_cut_hashes(hash);
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::optional<pb::ShardReply> reply;
    ClusterMember& node = *test.cluster().FindMember(test.GetLeaderIndex(kFirstShard));
    node.caller().Call(kFirstShard, request.SerializeAsString(), PeerPriority::kUrgent, 1s,
                       [&](const Result<std::string_view>& bytes) {
                         EXPECT_TRUE(reply.emplace().ParseFromString(std::string(*bytes)));
                       });
    ASSERT_TRUE(test.simulator().RunUntil([&] { return reply.has_value(); }, 2s));
    EXPECT_EQ(reply.value_or(pb::ShardReply()).admin().routes_size(),
              kMaxPartitionsPerShard / 2 + 1);
  }
}

// A cursor that is a position would repeat or skip names.
TEST(MigrationScenarioTest, ListingSurvivesSplitMergeDeletesAndFailover) {
  Scenario test;
  test.MkdirOnShard("/d", 2);
  test.CreateFiles("/d", 30000);
  int page_index = 0;
  const std::multiset<std::string> names = test.ReadAll(*test.StartList("/d"), [&] {
    if (page_index == 0) test.Split("/d", 5);
    if (page_index == 1) test.GetLeaderMachine(2).Kill();
    if (page_index == 2) test.Merge("/d");
    if (page_index < 100) test.Wait(test.StartDelete(fmt::format("/d/file-{}", page_index)));
    ++page_index;
  });
  EXPECT_GT(page_index, 3);
  for (int index = 100; index < 30000; ++index) {
    ASSERT_EQ(names.count(fmt::format("file-{}", index)), 1) << index;
  }
}

// A worker that was idle during a split sends its whole next batch to the former owner.
TEST(RedirectTest, BatchGetsTheFragmentsOfADirectoryOnceInAFrame) {
  constexpr size_t kFileCount = 256;
  Scenario test;
  test.MkdirOnShard("/d", 2);
  test.CreateFiles("/d", kFileCount);
  AsyncClient* const worker = test.ReplaceClient();
  test.Split("/d", 16);
  test.WaitUntilQuiescent();
  test.UseClient(worker);
  size_t reply_bytes = 0;
  test.simulator().GetNetwork().SetFilter([&](const Message& message) {
    if (message.kind == MessageKind::kClientReply) reply_bytes += message.bytes.size();
    return true;
  });
  std::vector<std::string> paths(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    paths[index] = fmt::format("/d/file-{}", index);
  }
  test.Wait(test.StartOnLoop([&](AsyncClient& client, const auto& done) {
    client.LookupMany(paths, {}, [done](const std::vector<Result<Entry>>& entries) {
      EXPECT_TRUE(std::ranges::all_of(entries, &Result<Entry>::ok));
      done(ErrorCode::kOk);
    });
  }));
  test.simulator().GetNetwork().SetFilter(nullptr);
  EXPECT_GT(worker->GetStatistics().redirect_count, kFileCount / 2);
  EXPECT_LT(reply_bytes, 200 * kFileCount);
}

TEST(BoundaryMergingTest, FirstLeaderOfEachShardEnablesIt) {
  Scenario test;
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    test.WaitForState(shard,
                      [](const ShardState& state) { return state.is_boundary_merging_enabled; });
  }
}

}  // namespace
}  // namespace ridgeway::simulation
