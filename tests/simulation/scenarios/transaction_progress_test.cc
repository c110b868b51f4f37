// Transactions end under contention and with slow disks, and a silent shard delays only the
// requests that need it.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "client/control.h"
#include "shard/load/fragment_planner.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

bool HasIntent(const ShardState& state) { return !state.intents.intents().empty(); }

void PublishRepeatedly(AsyncClient& client, const std::string& path, const bool& is_stopped,
                       const std::function<void(ErrorCode)>& done) {
  client.Create(path, {}, [=, &client, &is_stopped](const Result<Entry>& entry) {
    if (!entry.ok()) return done(entry.code());
    client.Rename(path, "/project/b/latest", {.replace = true},
                  [=, &client, &is_stopped](const auto& replaced) {
                    if (!replaced.ok() || is_stopped) return done(replaced.code());
                    PublishRepeatedly(client, path, is_stopped, done);
                  });
  });
}

void SealRepeatedly(AsyncClient& client, const std::string& path, const bool& is_stopped,
                    const std::function<void(ErrorCode)>& done) {
  client.SealTree(path, [=, &client, &is_stopped](const Result<uint64_t>& seal_id) {
    if (!seal_id.ok()) return done(seal_id.code());
    client.UnsealTree(path, [=, &client, &is_stopped](const Status& status) {
      if (!status.ok() || is_stopped) return done(status.code());
      SealRepeatedly(client, path, is_stopped, done);
    });
  });
}

pb::ControlRequest MakeScanRequest(const std::string& path) {
  pb::ControlRequest request;
  request.mutable_begin_scan()->set_subtree_path(path);
  return request;
}

void SendRepeatedly(AsyncClient& client, const std::vector<pb::ControlRequest>& requests,
                    size_t index, const bool& is_stopped,
                    const std::function<void(ErrorCode)>& done) {
  SendControlRequest(client, requests[index % requests.size()], 10s,
                     [=, &client, &is_stopped](const auto& reply) {
                       if (!reply.ok() || is_stopped) return done(reply.code());
                       SendRepeatedly(client, requests, index + 1, is_stopped, done);
                     });
}

class TransactionProgressTest : public testing::Test {
 protected:
  TransactionProgressTest() {
    test_.MkdirOnShard("/project/a", 2);
    test_.MkdirOnShard("/project/b", 3);
    test_.WaitUntilQuiescent();
  }

  // Creates a file in `directory` every 10 ms, and returns the highest latency.
  Duration MeasureCreates(const std::string& directory) {
    Duration max_latency{};
    for (int index = 0; index < 200; ++index) {
      const TimePoint start_time = test_.simulator().Now();
      test_.Create(fmt::format("{}/probe-{}", directory, index));
      max_latency = std::max(max_latency, test_.simulator().Now() - start_time);
      test_.simulator().RunFor(10ms);
    }
    return max_latency;
  }

  static pb::ControlRequest MakeCutRequest() {
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(1);
    request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(
        Scenario::kShardCount);
    return request;
  }

  Future StartCut() { return test_.StartControl(MakeCutRequest()); }

  uint64_t CountPastIntents() {
    uint64_t intent_count = 0;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      intent_count += test_.FindLeaderState(shard)->last_intent_id;
    }
    return intent_count;
  }

  // Requests the split of /project/b once a second. Returns true once shard 4 has a fragment.
  bool SplitHotDirectory(int max_attempt_count) {
    for (int index = 0; index < max_attempt_count; ++index) {
      StartHotSplit();
      test_.simulator().RunFor(1s);
      if (!test_.FindLeaderState(4)->name_space.partitions().FindBelow("/").empty()) return true;
    }
    return false;
  }

  void StartHotSplit() {
    ClusterMember& node = *test_.cluster().FindMember(test_.GetLeaderIndex(3));
    test_.GetLeaderMachine(3).GetProcess()->GetLoop().StartTimer({}, [&node] {
      node.replicas().FindReplica(3)->SplitHotDirectory(
          "/project/b", {.fragments = {{HashRange(), /*shard=*/4}}});
    });
  }

  void SetDiskLatency(Duration latency) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      auto& conditions = test_.cluster().GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = conditions.max_latency = latency;
    }
  }

  // A new client sends `requests` in a cycle until `is_stopped_` is set.
  void StartRequestLoop(const std::vector<pb::ControlRequest>& requests) {
    test_.ReplaceClient();
    request_loops_.push_back(
        test_.StartOnLoop([this, requests](AsyncClient& client, const auto& done) {
          SendRepeatedly(client, requests, 0, is_stopped_, done);
        }));
  }

  void StartScanLoops(const std::string& path) {
    test_.simulator().GetNetwork().GetConditions() = {.min_latency = 5ms, .max_latency = 6ms};
    for (int index = 0; index < 4; ++index) StartRequestLoop({MakeScanRequest(path)});
    test_.simulator().RunFor(1s);
  }

  void StartMigrationLoops() {
    constexpr ShardId kDirectoryCount = 12;
    for (ShardId index = 0; index < kDirectoryCount; ++index)
      test_.MkdirOnShard(fmt::format("/project/{}", index), 1 + index % Scenario::kShardCount);
    test_.simulator().GetNetwork().GetConditions() = {.min_latency = 5ms, .max_latency = 6ms};
    for (ShardId index = 0; index < kDirectoryCount; ++index) {
      std::vector<pb::ControlRequest> requests(2);
      for (ShardId step = 0; step < requests.size(); ++step) {
        requests[step].mutable_migrate()->set_path(fmt::format("/project/{}", index));
        requests[step].mutable_migrate()->set_destination(1 + (index + step + 1) %
                                                                  Scenario::kShardCount);
      }
      StartRequestLoop(requests);
    }
    test_.simulator().RunFor(1s);
  }

  void StopRequestLoops() {
    is_stopped_ = true;
    for (const Future& loop : request_loops_) EXPECT_EQ(test_.Wait(loop), kOk);
  }

  uint64_t CountAbortedMigrations() {
    uint64_t aborted_count = 0;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      aborted_count += test_.FindLeaderState(shard)->counters.aborted_migrations();
    }
    return aborted_count;
  }

  uint64_t CountMigrations() {
    uint64_t migration_count = 0;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      migration_count += test_.FindLeaderState(shard)->counters.migrations();
    }
    return migration_count;
  }

  bool is_stopped_ = false;
  std::vector<Future> request_loops_;
  Scenario test_;
};

TEST_F(TransactionProgressTest, RenameAboveASilentShardHoldsOtherWritesOnlyOnce) {
  test_.BlockCallsTo(3);
  const Future rename = test_.StartRename("/project", "/renamed");
  test_.simulator().RunFor(300ms);
  EXPECT_LT(MeasureCreates("/project/a"), 50ms);
  EXPECT_LT(MeasureCreates("/project"), 50ms);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(rename), kOk);
}

TEST_F(TransactionProgressTest, RenamesIntoASilentShardDoNotBlockOtherRenames) {
  constexpr size_t kDirectoryCount = 3000;
  for (size_t index = 0; index < kDirectoryCount; ++index) test_.Mkdir(fmt::format("/{}", index));
  test_.Create("/project/0");
  test_.BlockCallsTo(3);
  AsyncClient* const other_client = test_.ReplaceClient(30s);
  std::vector<Future> renames(kDirectoryCount);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    if (index % 2 == 0) test_.ReplaceClient(30s);
    renames[index] =
        test_.StartRename(fmt::format("/{}", index), fmt::format("/project/b/{}", index));
  }
  test_.simulator().RunFor(2s);
  test_.UseClient(other_client);
  size_t max_transaction_count = 0;
  for (int index = 0; index < 50; ++index) {
    const TimePoint start_time = test_.simulator().Now();
    EXPECT_EQ(test_.Wait(test_.StartRename(fmt::format("/project/{}", index),
                                           fmt::format("/project/{}", index + 1))),
              kOk);
    EXPECT_LT(test_.simulator().Now() - start_time, 50ms);
    max_transaction_count =
        std::max(max_transaction_count, test_.FindLeaderState(1)->transactions.size());
    test_.simulator().RunFor(20ms);
  }
  EXPECT_EQ(max_transaction_count, 0);
  test_.UnblockCalls();
  for (const Future& rename : renames) ASSERT_EQ(test_.Wait(rename), kOk);
}

TEST_F(TransactionProgressTest, SilentFormerOwnerDoesNotBlockARename) {
  test_.Create("/project/b/file");
  test_.BlockCalls([](ShardId, const auto& command) { return command.has_update_hints(); });
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/project/b", 4)), kOk);
  test_.BlockCalls(
      [](ShardId shard, const auto& command) { return shard == 3 || command.has_update_hints(); });
  EXPECT_EQ(test_.Wait(test_.StartRename("/project", "/renamed")), kOk);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Lookup("/renamed/b/file"), kOk);
}

TEST_F(TransactionProgressTest, RmdirOfADirectoryWithARemoteEntryTakesNoLock) {
  test_.Create("/project/b/file");
  test_.Split("/project/b", 4);
  test_.WaitUntilQuiescent();
  const uint64_t last_intent_id = test_.FindLeaderState(1)->last_intent_id;
  std::vector<Future> removals(200);
  for (Future& removal : removals) removal = test_.StartRmdir("/project/b");
  for (const Future& removal : removals) EXPECT_EQ(test_.Wait(removal), kNotEmpty);
  EXPECT_EQ(test_.FindLeaderState(1)->last_intent_id, last_intent_id);
  EXPECT_EQ(test_.Wait(test_.StartDelete("/project/b/file")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRmdir("/project/b")), kOk);
}

TEST_F(TransactionProgressTest, DirectoryRenameThatMustFailTakesNoLock) {
  test_.Mkdir("/project/a/existing");
  test_.Mkdir("/project/local");
  test_.Create("/project/b/file");
  test_.Split("/project/b", 4);
  test_.WaitUntilQuiescent();
  const uint64_t intent_count = CountPastIntents();
  EXPECT_EQ(test_.Wait(test_.StartRename("/project/b", "/project/a/existing")), kExists);
  EXPECT_EQ(test_.Wait(test_.StartRename("/project/b", "/project/a/missing/b")), kNotFound);
  for (const char* source : {"/project/a/existing", "/project/local"}) {
    EXPECT_EQ(test_.Wait(test_.StartRename(source, "/project/b", /*replace=*/true)), kNotEmpty);
    EXPECT_EQ(test_.Wait(test_.StartRename(source, "/project/b/file", /*replace=*/true)),
              kNotDirectory);
  }
  EXPECT_EQ(CountPastIntents(), intent_count);
  EXPECT_EQ(test_.Wait(test_.StartDelete("/project/b/file")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRename("/project/local", "/project/b", /*replace=*/true)), kOk);
}

// The two paths never exist together, so no rename may fail with kExists.
TEST_F(TransactionProgressTest, RenameDoesNotFailBecauseItsOwnSourceWasAtTheDestination) {
  test_.Mkdir("/project/a/moved");
  test_.simulator().GetNetwork().GetConditions() = {.long_delay_probability = 0.05,
                                                    .max_long_delay = 60ms};
  std::vector<Future> renames;
  for (int index = 0; index < 300; ++index) {
    if (index % 10 == 0) test_.ReplaceClient(60s);
    renames.push_back(test_.StartRename("/project/a/moved", "/project/b/moved"));
    renames.push_back(test_.StartRename("/project/b/moved", "/project/a/moved"));
    test_.simulator().RunFor(20ms);
  }
  std::map<ErrorCode, int> counts;
  for (const Future& rename : renames) ++counts[test_.Wait(rename)];
  EXPECT_GT(counts[kOk], 20);
  EXPECT_EQ(counts[kExists], 0);
  EXPECT_EQ(counts[kOk] + counts[kNotFound], renames.size());
}

TEST_F(TransactionProgressTest, RenamesOntoOneNameStarveNeitherEachOtherNorOtherWrites) {
  bool is_stopped = false;
  std::vector<Future> publishers(400);
  for (size_t index = 0; index < publishers.size(); ++index) {
    test_.ReplaceClient();
    publishers[index] = test_.StartOnLoop([&, index](AsyncClient& client, const auto& done) {
      PublishRepeatedly(client, fmt::format("/project/a/{}", index), is_stopped, done);
    });
  }
  test_.simulator().RunFor(12s);
  test_.ReplaceClient(1s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/project/b/latest")), kExists);
  is_stopped = true;
  EXPECT_EQ(
      std::ranges::count(publishers, kOk, [&](const Future& future) { return test_.Wait(future); }),
      400);
}

TEST_F(TransactionProgressTest, SealsBelowADirectoryStarveNeitherItsCutNorItsRename) {
  std::vector<Future> sealers(32);
  for (size_t index = 0; index < sealers.size(); ++index)
    test_.Mkdir(fmt::format("/project/a/{}", index));
  bool is_stopped = false;
  for (size_t index = 0; index < sealers.size(); ++index) {
    test_.ReplaceClient();
    sealers[index] = test_.StartOnLoop([&, index](AsyncClient& client, const auto& done) {
      SealRepeatedly(client, fmt::format("/project/a/{}", index), is_stopped, done);
    });
  }
  test_.simulator().RunFor(200ms);
  test_.ReplaceClient(1s);
  pb::ControlRequest scan;
  scan.mutable_begin_scan()->set_subtree_path("/project");
  EXPECT_EQ(test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
    SendControlRequest(client, scan, 1s, [done](const auto& reply) { done(reply.code()); });
  })),
            kOk);
  EXPECT_EQ(test_.Wait(test_.StartRename("/project", "/archive")), kOk);
  is_stopped = true;
  for (const Future& sealer : sealers) test_.Wait(sealer);
}

TEST_F(TransactionProgressTest, ScansCancelNoHandover) {
  test_.CreateFiles("/project/b", 3000);
  for (const char* path : {"/project", "/"}) {
    StartScanLoops(path);
    for (const ShardId shard : {4, 2, 5, 3})
      EXPECT_EQ(test_.Wait(test_.StartMigrate("/project/b", shard)), kOk) << path;
    StopRequestLoops();
    is_stopped_ = false;
    EXPECT_EQ(CountAbortedMigrations(), 0U) << path;
  }
}

TEST_F(TransactionProgressTest, ScansCancelNoHotSplit) {
  test_.CreateFiles("/project/b", 100);
  StartScanLoops("/project");
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(SplitHotDirectory(/*max_attempt_count=*/1));
    EXPECT_EQ(test_.Wait(test_.StartMigrate("/project/b", 3)), kOk);
  }
  StopRequestLoops();
  EXPECT_EQ(CountAbortedMigrations(), 0U);
}

TEST_F(TransactionProgressTest, ContinuousMigrationsStarveNoScan) {
  StartMigrationLoops();
  for (int index = 0; index < 6; ++index) {
    const TimePoint start_time = test_.simulator().Now();
    EXPECT_EQ(test_.Wait(test_.StartControl(MakeScanRequest(index % 2 == 0 ? "/" : "/project"))),
              kOk);
    EXPECT_LT(test_.simulator().Now() - start_time, 5s);
  }
  StopRequestLoops();
}

TEST_F(TransactionProgressTest, ContinuousMigrationsAndManyReadersBothProgress) {
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    pb::ControlRequest enable;
    enable.mutable_relay()->set_shard(shard);
    enable.mutable_relay()->mutable_request()->set_raise_change_feed_epoch(1);
    ASSERT_EQ(test_.Wait(test_.StartControl(enable)), kOk);
  }
  StartMigrationLoops();
  pb::ControlRequest cursor_request;
  cursor_request.set_get_change_cursor(true);
  const uint64_t initial_migration_count = CountMigrations();
  std::vector<Future> reads(200);
  for (size_t index = 0; index < reads.size(); ++index) {
    test_.ReplaceClient();
    const pb::ControlRequest request =
        index % 10 == 0 ? MakeScanRequest("/project") : cursor_request;
    reads[index] = test_.StartOnLoop([request](AsyncClient& client, const auto& done) {
      SendControlRequest(client, request, 10s, [done](const auto& reply) { done(reply.code()); });
    });
    test_.simulator().RunFor(50ms);
  }
  EXPECT_GT(CountMigrations() - initial_migration_count, 60U);
  // Cuts abort each other and are not served in order, so a few readers can still time out.
  EXPECT_GE(std::ranges::count(reads, kOk, [&](const Future& read) { return test_.Wait(read); }),
            190);
  StopRequestLoops();
}

TEST_F(TransactionProgressTest, SplitDirectoryIsRenamedWithSlowDisks) {
  test_.Split("/project/b", 3);
  test_.WaitUntilQuiescent();
  SetDiskLatency(230ms);
  test_.ReplaceClient(20s);
  EXPECT_EQ(test_.Wait(test_.StartRename("/project/b", "/project/a/b")), kOk);
  SetDiskLatency(1ms);
}

// The first prepare times out, so the coordinator suspects its own shard.
TEST_F(TransactionProgressTest, CutOfASubtreeHasItsCoordinatorWithSlowDisks) {
  SetDiskLatency(300ms);
  pb::ControlRequest request;
  request.mutable_begin_scan()->set_subtree_path("/project/a");
  const Future scan = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
    SendControlRequest(client, request, 30s, [done](const Result<pb::ControlReply>& reply) {
      if (reply.ok()) {
        const auto get_shard = [](const auto& shard) { return shard.location().group(); };
        EXPECT_EQ(std::ranges::count(reply->begin_scan().shards(), 2U, get_shard), 1);
      }
      done(reply.code());
    });
  });
  EXPECT_EQ(test_.Wait(scan), kOk);
  SetDiskLatency(1ms);
}

TEST_F(TransactionProgressTest, MigrationEndsWithSlowDisks) {
  test_.CreateFiles("/project/b", 3000);
  ShardId destination = 3;
  for (const Duration latency : {300ms, 1200ms}) {
    SetDiskLatency(latency);
    EXPECT_EQ(test_.Wait(test_.StartMigrate("/project/b", ++destination)), kOk) << latency / 1ms;
  }
  SetDiskLatency(1ms);
}

TEST_F(TransactionProgressTest, ForwardingRecordIsDroppedWithSlowDisks) {
  SetDiskLatency(1200ms);
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/project/b", 4)), kOk);
  test_.simulator().RunFor(30s);
  test_.WaitUntilQuiescent();
  SetDiskLatency(1ms);
}

TEST_F(TransactionProgressTest, RenameIsResolvedWithSlowDisks) {
  test_.Create("/project/a/file");
  SetDiskLatency(1200ms);
  test_.ReplaceClient(60s);
  ASSERT_EQ(test_.Wait(test_.StartRename("/project/a/file", "/project/b/file")), kOk);
  test_.simulator().RunFor(30s);
  test_.WaitUntilQuiescent();
  SetDiskLatency(1ms);
}

TEST_F(TransactionProgressTest, MigrationEndsWithSlowDisksAndIncomingRenames) {
  SetDiskLatency(300ms);
  bool is_stopped = false;
  std::vector<Future> publishers(4);
  for (size_t index = 0; index < publishers.size(); ++index) {
    test_.ReplaceClient(60s);
    publishers[index] = test_.StartOnLoop([&, index](AsyncClient& client, const auto& done) {
      PublishRepeatedly(client, fmt::format("/project/a/{}", index), is_stopped, done);
    });
  }
  EXPECT_EQ(test_.Wait(test_.StartMigrate("/project/b", 4)), kOk);
  is_stopped = true;
  SetDiskLatency(1ms);
  for (const Future& publisher : publishers) EXPECT_EQ(test_.Wait(publisher), kOk);
}

TEST_F(TransactionProgressTest, HotSplitEndsWithSlowDisks) {
  SetDiskLatency(300ms);
  EXPECT_TRUE(SplitHotDirectory(/*max_attempt_count=*/15));
  SetDiskLatency(1ms);
}

TEST_F(TransactionProgressTest, HotSplitHoldsWritesOnlyOnceWhileARenameIsInDoubt) {
  test_.Create("/project/a/file");
  const Future rename = test_.StartRename("/project/a/file", "/project/b/file");
  test_.WaitForState(3, HasIntent);
  test_.BlockCalls(
      [](ShardId shard, const auto& command) { return shard == 2 || command.has_resolve_batch(); });
  ASSERT_FALSE(SplitHotDirectory(/*max_attempt_count=*/1));
  StartHotSplit();
  EXPECT_LT(MeasureCreates("/project/b"), 100ms);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(rename), kOk);
  EXPECT_TRUE(SplitHotDirectory(/*max_attempt_count=*/15));
}

TEST_F(TransactionProgressTest, CutLocksNoShardWhileOneCannotCommit) {
  test_.BlockCalls([](ShardId shard, const auto& command) {
    return shard == 3 && command.kind_case() != pb::ShardCommand::KIND_NOT_SET;
  });
  const uint64_t intent_count = CountPastIntents();
  EXPECT_EQ(test_.cluster().Control(MakeCutRequest())->relay().silent_shards_size(), 1);
  EXPECT_EQ(CountPastIntents(), intent_count);
  test_.UnblockCalls();
}

TEST_F(TransactionProgressTest, PinsOutlastTheirCutOnASlowNetwork) {
  for (const Duration max_latency : {20ms, 80ms}) {
    test_.simulator().GetNetwork().GetConditions() = {max_latency / 2, max_latency};
    test_.simulator().RunFor(10s);
    int success_count = 0;
    for (int index = 0; index < 10; ++index) {
      success_count += test_.cluster().Control(MakeCutRequest())->relay().error() == 0 ? 1 : 0;
      test_.simulator().RunFor(1s);
    }
    EXPECT_GE(success_count, 8) << max_latency / 1ms;
  }
}

TEST_F(TransactionProgressTest, PinOfASilentCoordinatorExpires) {
  const Future cut = StartCut();
  test_.WaitForState(2, HasIntent);
  test_.BlockCallsTo({1, 2});
  test_.ReplaceClient(2s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/project/a/file")), kOk);
  test_.UnblockCalls();
  test_.Wait(cut);
}

TEST_F(TransactionProgressTest, ImportOfASilentSourceExpires) {
  test_.CreateFiles("/project/b", 5000);
  const Future migration = test_.StartMigrate("/project/b", 4);
  test_.WaitForState(4, HasIntent);
  test_.BlockCallsTo({3, 4});
  test_.simulator().RunFor(6s);
  EXPECT_TRUE(test_.FindLeaderState(4)->CanImport());
  test_.UnblockCalls();
  test_.Wait(migration);
}

TEST_F(TransactionProgressTest, KnownIssueImportInDoubtBlocksOtherMigrationsToItsDestination) {
  const Future first_migration = test_.StartMigrate("/project/b", 4);
  test_.WaitForState(4, [](const ShardState& state) {
    return state.intents.import() != nullptr && state.intents.import()->staged().has_prepared();
  });
  test_.BlockCalls([](ShardId shard, const pb::ShardCommand& command) {
    const auto& resolves = command.resolve_batch().resolves();
    return shard == 3 || (!resolves.empty() && resolves[0].transaction().coordinator() == 3);
  });
  const Future second_migration = test_.StartMigrate("/project/a", 4);
  test_.simulator().RunFor(8s);
  const bool has_ended = second_migration->has_value();
  test_.UnblockCalls();
  ASSERT_EQ(test_.Wait(first_migration), kOk);
  ASSERT_EQ(test_.Wait(second_migration), kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_ended), "has_ended");
}

TEST_F(TransactionProgressTest, OneSlowRenameDoesNotLengthenTheHoldOfAMigration) {
  test_.MkdirOnShard("/project/c", 5);
  std::set<ShardId> silent_shards = {2, 5};
  test_.BlockCalls([&](ShardId shard, const pb::ShardCommand& command) {
    const auto& resolves = command.resolve_batch().resolves();
    return silent_shards.contains(resolves.empty() ? shard
                                                   : resolves[0].transaction().coordinator());
  });
  test_.Create("/project/a/first");
  test_.Create("/project/c/second");
  ASSERT_EQ(test_.Wait(test_.StartRename("/project/a/first", "/project/b/first")), kOk);
  const Future migration = test_.StartMigrate("/project/b", 4);
  test_.simulator().RunFor(300ms);
  ASSERT_EQ(test_.Wait(test_.StartRename("/project/c/second", "/project/b/second")), kOk);
  silent_shards.erase(2);
  EXPECT_LT(MeasureCreates("/project/b"), 300ms);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(migration), kOk);
}

TEST_F(TransactionProgressTest, MigrationHoldsNoWritesWhileARenameIsInDoubt) {
  test_.Create("/project/a/file");
  const Future rename = test_.StartRename("/project/a/file", "/project/b/file");
  test_.WaitForState(3, HasIntent);
  test_.BlockCalls(
      [](ShardId shard, const auto& command) { return shard == 2 || command.has_resolve_batch(); });
  const Future migration = test_.StartMigrate("/project/b", 4);
  EXPECT_LT(MeasureCreates("/project/b"), 100ms);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(rename), kOk);
  test_.Wait(migration);
}

}  // namespace
}  // namespace ridgeway::simulation
