// Quotas across shards, through repartitioning and faults. Scenario's destructor also compares the
// usage of every partition with its entries.

#include <fmt/format.h>

#include "shard/quota/usage_reporter.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

constexpr Duration kEnforcementDelay = 2s;

void RenameBackAndForth(AsyncClient& client, const std::string& path, const std::string& other_path,
                        const bool& is_stopped, const std::function<void(ErrorCode)>& done) {
  client.Rename(path, other_path, {}, [=, &client, &is_stopped](const auto& replaced) {
    if (!replaced.ok() || is_stopped) return done(replaced.code());
    RenameBackAndForth(client, /*path=*/other_path, /*other_path=*/path, is_stopped, done);
  });
}

// Creates and deletes a file of 1,000 bytes at each of the two paths in turn.
void CreateAndDelete(AsyncClient& client, const std::string& path, const std::string& other_path,
                     const bool& is_stopped, const std::function<void(ErrorCode)>& done) {
  client.Create(path, {.size = 1000}, [=, &client, &is_stopped](const auto& created) {
    if (!created.ok()) return done(created.code());
    client.Delete(path, {}, [=, &client, &is_stopped](const auto& deleted) {
      if (!deleted.ok() || is_stopped) return done(deleted.code());
      CreateAndDelete(client, /*path=*/other_path, /*other_path=*/path, is_stopped, done);
    });
  });
}

void UpdateModeUntilStopped(AsyncClient& client, const std::string& path, const bool& is_stopped,
                            const std::function<void(ErrorCode)>& done) {
  client.Update(path, {.attributes = {.mode = 0755}}, [=, &client, &is_stopped](const auto& entry) {
    if (!entry.ok() || is_stopped) return done(entry.code());
    UpdateModeUntilStopped(client, path, is_stopped, done);
  });
}

class QuotaTest : public testing::Test {
 protected:
  // /team has 4 entries, on the shards 1 to 3.
  explicit QuotaTest(std::function<void(size_t index, NodeOptions&)> configure_node = nullptr)
      : test_(1, std::move(configure_node)) {
    test_.MkdirOnShard("/team/a", 2);
    test_.MkdirOnShard("/team/b/c", 3);
    test_.Create("/team/a/f");
    test_.MkdirOnShard("/other", 4);
  }

  ErrorCode SetQuota(const std::string& path, const QuotaLimits& limits) {
    return test_.Wait(test_.StartOnLoop([=](AsyncClient& client, const auto& done) {
      client.SetQuota(path, limits, [done](const Result<Quota>& quota) { done(quota.code()); });
    }));
  }

  ErrorCode ClearQuota(const std::string& path) {
    return test_.Wait(test_.StartOnLoop([=](AsyncClient& client, const auto& done) {
      client.ClearQuota(path, [done](const Status& status) { done(status.code()); });
    }));
  }

  std::optional<Quota> GetQuota(const std::string& path) {
    std::optional<Quota> quota;
    const Future future = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.GetQuota(path, [&quota, done](const Result<std::optional<Quota>>& result) {
        if (result.ok()) quota = *result;
        done(result.code());
      });
    });
    EXPECT_EQ(test_.Wait(future), kOk);
    return quota;
  }

  uint64_t GetExactEntryCount(const std::string& path) {
    const Quota quota = GetQuota(path).value_or(Quota());
    EXPECT_TRUE(quota.is_exact) << path;
    return quota.entry_count;
  }

  ErrorCode Create(const std::string& path, uint64_t size = 0) {
    return test_.Wait(test_.StartOnLoop([=](AsyncClient& client, const auto& done) {
      client.Create(path, {.size = size}, [done](const auto& entry) { done(entry.code()); });
    }));
  }

  ErrorCode Rename(const std::string& source, const std::string& destination) {
    return test_.Wait(test_.StartRename(source, destination));
  }

  void WaitForEnforcement() { test_.simulator().RunFor(kEnforcementDelay); }

  void ExpectRefusals(const std::string& root = "/team") {
    for (const char* path : {"/new", "/a/new", "/b/c/new"}) {
      EXPECT_EQ(Create(root + path), kQuotaExceeded) << path;
    }
  }

  size_t CountQuotaStates() {
    size_t state_count = 0;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.FindLeaderState(shard)->name_space.partitions().VisitBelow(
          "/", [&](const Partition& partition) { state_count += partition.quota ? 1 : 0; });
    }
    return state_count;
  }

  uint64_t CountPolls() {
    uint64_t poll_count = 0;
    VisitReplicas(test_.cluster(), [&](size_t, raft::Group&, const Replica& replica) {
      poll_count += replica.metrics().quota_poll_count;
    });
    return poll_count;
  }

  Scenario test_;
};

TEST_F(QuotaTest, LimitsTheSumOfAllShardsAndPermitsLookupsAndDeletes) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 100}), kOk);
  EXPECT_EQ(GetExactEntryCount("/team"), 4);
  test_.CreateFiles("/team/a", 50);
  test_.CreateFiles("/team/b/c", 45);
  WaitForEnforcement();
  test_.Create("/team/last");
  WaitForEnforcement();
  ExpectRefusals();
  EXPECT_EQ(Create("/team/a/f"), kExists);
  EXPECT_EQ(Create("/other/f"), kOk);
  EXPECT_EQ(Create("/team-2"), kOk);
  EXPECT_EQ(test_.Lookup("/team/a/f"), kOk);
  EXPECT_EQ(test_.Wait(test_.StartDelete("/team/a/f")), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/b/c/new"), kOk);
}

TEST_F(QuotaTest, ChangeOfLimitsIsInEffectWhenItReturns) {
  ASSERT_EQ(Create("/team/a/large", 600), kOk);
  ASSERT_EQ(Create("/team/b/c/large", 600), kOk);
  ASSERT_EQ(SetQuota("/team", {.size_bytes = 1000}), kOk);
  ExpectRefusals();
  ASSERT_EQ(SetQuota("/team", {.size_bytes = 2000}), kOk);
  EXPECT_EQ(Create("/team/a/small", 1), kOk);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 1}), kOk);
  EXPECT_EQ(GetQuota("/team").value_or(Quota()).limits.size_bytes, 2000);
  ExpectRefusals();
  ASSERT_EQ(ClearQuota("/team"), kOk);
  EXPECT_EQ(Create("/team/b/c/new"), kOk);
  EXPECT_FALSE(GetQuota("/team"));
}

TEST_F(QuotaTest, NestedQuotasApplyIndependently) {
  ASSERT_EQ(SetQuota("/team/b", {.entry_count = 1}), kOk);
  ASSERT_EQ(SetQuota("/", {.entry_count = 1000}), kOk);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  ExpectRefusals();
  ASSERT_EQ(ClearQuota("/team"), kOk);
  EXPECT_EQ(Create("/team/b/c/new"), kQuotaExceeded);
  EXPECT_EQ(Create("/team/a/new"), kOk);
  EXPECT_EQ(GetExactEntryCount("/"), 7);
}

TEST_F(QuotaTest, FullQuotaRefusesOnlyRenamesFromOutside) {
  test_.Create("/other/f");
  test_.Create("/local");
  test_.Mkdir("/other/d");
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  EXPECT_EQ(Rename("/local", "/team/f"), kQuotaExceeded);
  for (const char* source : {"/other/f", "/other/d", "/other"}) {
    EXPECT_EQ(Rename(source, "/team/a/moved"), kQuotaExceeded) << source;
  }
  EXPECT_EQ(Rename("/team/a/f", "/team/b/c/f"), kOk);
  EXPECT_EQ(Rename("/team/b", "/team/a/b"), kOk);
  EXPECT_EQ(Create("/team/a/b/c/new"), kQuotaExceeded);
  EXPECT_EQ(Rename("/team/a/b", "/other/b"), kOk);
  EXPECT_EQ(Create("/other/b/c/new"), kOk);
  EXPECT_EQ(GetExactEntryCount("/team"), 1);
}

// A directory is carried in the prepare, is streamed, or becomes a boundary.
TEST_F(QuotaTest, RenamedDirectoryOfAnySizeIsAcceptedAndThenCounts) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 10}), kOk);
  for (const size_t file_count : {20, 1000, 20000}) {
    test_.Mkdir("/other/d");
    test_.CreateFiles("/other/d", file_count);
    ASSERT_EQ(Rename("/other/d", "/team/a/d"), kOk);
    WaitForEnforcement();
    ExpectRefusals();
    EXPECT_EQ(GetExactEntryCount("/team"), 5 + file_count);
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/team/a/d")), kOk);
    WaitForEnforcement();
  }
  EXPECT_EQ(GetExactEntryCount("/team"), 4);
}

TEST_F(QuotaTest, FollowsItsDirectoryThroughARenameAndTheTrash) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  ASSERT_EQ(Rename("/team", "/other/renamed"), kOk);
  ExpectRefusals("/other/renamed");
  test_.MkdirOnShard("/team/a", 2);
  EXPECT_FALSE(GetQuota("/team"));
  test_.CreateFiles("/team/a", 10);

  ASSERT_EQ(SetQuota("/other", {.entry_count = 100}), kOk);
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/other/renamed")), kOk);
  EXPECT_EQ(GetExactEntryCount("/other"), 0);
  ASSERT_EQ(test_.Wait(test_.StartRestore(test_.ListTrash().at(0).id)), kOk);
  EXPECT_EQ(GetExactEntryCount("/other"), 5);
  test_.simulator().RunFor(2 * UsageReporter::kPollExpiry);
  ExpectRefusals("/other/renamed");
}

TEST_F(QuotaTest, RepartitioningNeverRefusesAWriteBelowTheLimit) {
  constexpr uint64_t kFileCount = 5000;
  test_.CreateFiles("/team", kFileCount);
  ASSERT_EQ(SetQuota("/team", {.entry_count = kFileCount + 6}), kOk);
  std::vector<pb::ControlRequest> changes(3);
  changes[0].mutable_split()->set_path("/team");
  changes[0].mutable_split()->set_fragment_count(6);
  changes[1].mutable_migrate()->set_path("/team");
  changes[1].mutable_migrate()->set_destination(5);
  changes[2].mutable_merge()->set_path("/team");
  for (const pb::ControlRequest& change : changes) {
    const Future future = test_.StartControl(change);
    for (const TimePoint end = test_.simulator().Now() + 2s; test_.simulator().Now() < end;) {
      ASSERT_EQ(Create("/team/a/probe"), kOk);
      ASSERT_EQ(test_.Wait(test_.StartDelete("/team/a/probe")), kOk);
    }
    EXPECT_EQ(test_.Wait(future), change.has_merge() ? kInvalidArgument : kOk);
    EXPECT_EQ(GetExactEntryCount("/team"), kFileCount + 4);
  }
}

TEST_F(QuotaTest, ManyQuotasBelowOneDirectorySpreadOverTheShardsAndNeedNoPolls) {
  constexpr size_t kQuotaCount = 1200;
  for (size_t index = 0; index < kQuotaCount; ++index) {
    const std::string path = fmt::format("/other/{}", index);
    test_.Mkdir(path);
    ASSERT_EQ(SetQuota(path, {.entry_count = 1}), kOk);
  }
  EXPECT_LT(test_.FindLeaderState(4)->name_space.partitions().size(), kQuotaCount - 100);
  test_.simulator().RunFor(1s);
  const uint64_t poll_count = CountPolls();
  test_.Create("/other/1199/first");
  EXPECT_EQ(Create("/other/1199/second"), kQuotaExceeded);
  WaitForEnforcement();
  EXPECT_EQ(CountPolls(), poll_count);
}

TEST_F(QuotaTest, NeedsNoController) {
  test_.BlockCallsTo(kControllerGroup);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 10}), kOk);
  ASSERT_EQ(Rename("/team", "/other/renamed"), kOk);
  test_.CreateFiles("/other/renamed/a", 6);
  WaitForEnforcement();
  ExpectRefusals("/other/renamed");
  EXPECT_EQ(GetExactEntryCount("/other/renamed"), 10);
  test_.UnblockCalls();
}

TEST_F(QuotaTest, IsEnforcedThroughAFailoverAndARestart) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 10}), kOk);
  test_.CreateFiles("/team/a", 6);
  const size_t leader_index = test_.GetLeaderIndex(1);
  test_.cluster().GetMachine(leader_index).Kill();
  WaitForEnforcement();
  ExpectRefusals();
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    if (index != leader_index) test_.cluster().GetMachine(index).Kill();
  }
  for (size_t index = 0; index < Scenario::kShardCount; ++index) test_.cluster().StartNode(index);
  ExpectRefusals();
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  EXPECT_EQ(GetExactEntryCount("/team"), 10);
}

TEST_F(QuotaTest, SilentShardCountsWithItsLastUsage) {
  test_.CreateFiles("/team/b/c", 50);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 100}), kOk);
  test_.BlockCallsTo(3);
  test_.CreateFiles("/team/a", 46);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/new"), kQuotaExceeded);
  EXPECT_FALSE(GetQuota("/team").value_or(Quota{.is_exact = true}).is_exact);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 200}), kOk);
  EXPECT_EQ(Create("/team/a/new"), kOk);
  test_.UnblockCalls();
}

// Shard 3 has been silent since before the quota of /team, which is full without it.
class UnreportedShardQuotaTest : public QuotaTest {
 protected:
  void SetUp() override {
    test_.BlockCallsTo(3);
    ASSERT_EQ(SetQuota("/team", {.entry_count = 5}), kOk);
    test_.Create("/team/a/last");
    WaitForEnforcement();
    ASSERT_EQ(Create("/team/a/new"), kQuotaExceeded);
  }

  void TearDown() override { test_.UnblockCalls(); }
};

TEST_F(UnreportedShardQuotaTest, DeleteEndsTheRestriction) {
  ASSERT_EQ(test_.Wait(test_.StartDelete("/team/a/last")), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/new"), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/excess"), kQuotaExceeded);
}

// The new leader cannot tell whether the usage of shard 3 has caused the restriction.
TEST_F(UnreportedShardQuotaTest, NewLeaderRefusesGrowthAsRetryable) {
  const size_t leader_index = test_.GetLeaderIndex(1);
  test_.cluster().GetMachine(leader_index).Kill();
  test_.cluster().StartNode(leader_index);
  ASSERT_EQ(test_.Wait(test_.StartDelete("/team/a/last")), kOk);
  test_.simulator().RunFor(10s);
  EXPECT_EQ(Create("/team/a/new"), kUnavailable);
  test_.UnblockCalls();
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/new"), kOk);
}

TEST_F(UnreportedShardQuotaTest, RefusalStaysRetryableAfterAMigration) {
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/team", 4)), kOk);
  ASSERT_EQ(test_.Wait(test_.StartDelete("/team/a/last")), kOk);
  test_.simulator().RunFor(5s);
  ASSERT_EQ(Create("/team/a/new"), kUnavailable);
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/team", 5)), kOk);
  for (int attempt = 0; attempt < 20; ++attempt) {
    ASSERT_EQ(Create("/team/a/new"), kUnavailable);
    test_.simulator().RunFor(100ms);
  }
}

TEST_F(QuotaTest, ShardThatGetsNoPollsAsksTheOwner) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  test_.BlockCallsTo(2);
  test_.simulator().RunFor(2 * UsageReporter::kPollExpiry);
  ExpectRefusals();
  ASSERT_EQ(ClearQuota("/team"), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/g"), kOk);
  test_.UnblockCalls();
}

TEST_F(QuotaTest, GrowthIsRefusedAsRetryableWhileTheOwnerOfAFullQuotaIsSilent) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  test_.BlockCallsTo({1, 2});
  test_.simulator().RunFor(2 * UsageReporter::kPollExpiry);
  EXPECT_EQ(Create("/team/a/g"), kUnavailable);
  test_.UnblockCalls();
  WaitForEnforcement();
  ExpectRefusals();
}

// Shard 1 stores the quota of /team, which has room for two more entries, and is cut off.
class SilentQuotaOwnerTest : public QuotaTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(SetQuota("/team", {.entry_count = 6}), kOk);
    test_.BlockCallsTo({1, 2});
  }
  void TearDown() override { test_.UnblockCalls(); }

  ErrorCode CreateAfterGrowth(size_t file_count) {
    test_.CreateFiles("/team/a", file_count);
    test_.simulator().RunFor(4s);
    return Create("/team/a/last");
  }
};

TEST_F(SilentQuotaOwnerTest, OtherShardStopsAtTheLastKnownLimit) {
  test_.simulator().RunFor(2 * UsageReporter::kPollExpiry);
  EXPECT_EQ(CreateAfterGrowth(5), kUnavailable);
  test_.UnblockCalls();
  ASSERT_EQ(SetQuota("/team", {.entry_count = 100}), kOk);
  test_.simulator().RunFor(4s);
  EXPECT_EQ(Create("/team/a/last"), kOk);
}

TEST_F(SilentQuotaOwnerTest, NewLeaderOfOtherShardStopsAtTheLastKnownLimit) {
  const size_t leader_index = test_.GetLeaderIndex(2);
  test_.cluster().GetMachine(leader_index).Kill();
  EXPECT_EQ(CreateAfterGrowth(5), kUnavailable);
  test_.cluster().StartNode(leader_index);
}

TEST_F(SilentQuotaOwnerTest, OutdatedUsageOfOtherShardsRefusesNothing) {
  test_.UnblockCalls();
  test_.Create("/team/b/c/old");
  WaitForEnforcement();
  test_.BlockCallsTo({1, 2});
  ASSERT_EQ(test_.Wait(test_.StartDelete("/team/b/c/old")), kOk);
  EXPECT_EQ(CreateAfterGrowth(1), kOk);
}

TEST_F(SilentQuotaOwnerTest, SumOfAllShardsStopsAtTheLimit) {
  EXPECT_EQ(CreateAfterGrowth(2), kUnavailable);
}

TEST_F(QuotaTest, LatePollDoesNotReviveAClearedRestriction) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  ASSERT_EQ(ClearQuota("/team"), kOk);
  test_.simulator().RunFor(1s);
  pb::ShardRequest request;
  request.mutable_quota_poll()->set_path("/team");
  request.mutable_quota_poll()->mutable_restriction()->set_refuses_entries(true);
  ClusterMember& node = *test_.cluster().FindMember(test_.GetLeaderIndex(1));
  test_.GetLeaderMachine(1).GetProcess()->GetLoop().StartTimer({}, [&] {
    node.caller().Call(2, request.SerializeAsString(), PeerPriority::kUrgent, 1s,
                       [](const auto&) {});
  });
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(Create(fmt::format("/team/{}/{}", index % 2 == 0 ? "a" : "b/c", index)), kOk);
    test_.simulator().RunFor(5ms);
  }
}

TEST_F(QuotaTest, QuotaThatIsClearedDuringAMigrationRestrictsNothing) {
  for (int round = 0; round < 60; ++round) {
    ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
    const Future cleared = test_.StartOnLoop([](AsyncClient& client, const auto& done) {
      client.ClearQuota("/team", [done](const Status& status) { done(status.code()); });
    });
    test_.simulator().RunFor(round * 500us);
    const Future migration = test_.StartMigrate("/team/a", 5 + round % 2);
    ASSERT_EQ(test_.Wait(cleared), kOk);
    ASSERT_EQ(Create(fmt::format("/team/a/{}", round)), kOk) << round;
    ASSERT_EQ(test_.Wait(migration), kOk);
  }
}

// A file is renamed optimistically, a small directory is carried, and a larger one is streamed.
TEST_F(QuotaTest, RenamesWithinTheQuotaNeitherChangeItsUsageNorLiftItsLimit) {
  for (const size_t file_count : {20, 600}) {
    test_.Mkdir(fmt::format("/team/a/{}", file_count));
    test_.CreateFiles(fmt::format("/team/a/{}", file_count), file_count);
  }
  constexpr uint64_t kEntryCount = 626;
  bool is_stopped = false;
  std::vector<Future> renamers;
  for (const std::string name : {"f", "20", "600"}) {
    renamers.push_back(test_.StartOnLoop([&, name](AsyncClient& client, const auto& done) {
      RenameBackAndForth(client, "/team/a/" + name, "/team/b/c/" + name, is_stopped, done);
    }));
  }
  EXPECT_EQ(SetQuota("/team", {.entry_count = kEntryCount + 1}), kOk);
  EXPECT_EQ(Create("/team/last"), kOk);
  WaitForEnforcement();
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    ExpectRefusals();
    test_.simulator().RunFor(70ms);
    if (round > 80) {
      EXPECT_EQ(GetExactEntryCount("/team"), kEntryCount + 1);
    }
  }
  EXPECT_EQ(test_.Wait(test_.StartDelete("/team/last")), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/new"), kOk);
  is_stopped = true;
  for (const Future& renamer : renamers) EXPECT_EQ(test_.Wait(renamer), kOk);
}

TEST_F(QuotaTest, WritesBetweenTwoRepliesFalsifyNeitherTheUsageNorTheRestriction) {
  ASSERT_EQ(SetQuota("/team", {.size_bytes = 1500}), kOk);
  test_.Create("/other/empty");
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    DiskConditions& disk = test_.cluster().GetMachine(index).GetDisk().GetConditions();
    disk.min_latency = disk.max_latency = 20us;
  }
  test_.simulator().GetNetwork().GetConditions() = {10us, 50us};
  bool is_stopped = false;
  // The intents of these renames delay the replies of shard 3.
  const Future renamer = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
    RenameBackAndForth(client, "/other/empty", "/team/b/c/empty", is_stopped, done);
  });
  const Future writer = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
    CreateAndDelete(client, "/team/a/file", "/team/b/c/file", is_stopped, done);
  });
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    const Quota quota = GetQuota("/team").value_or(Quota());
    EXPECT_TRUE(!quota.is_exact || quota.size_bytes <= 1000);
  }
  is_stopped = true;
  EXPECT_EQ(test_.Wait(renamer), kOk);
  EXPECT_EQ(test_.Wait(writer), kOk);
  EXPECT_TRUE(GetQuota("/team").value_or(Quota()).is_exact);
}

TEST_F(QuotaTest, IsEnforcedDuringCreatesAndDeletesOnTwoShards) {
  ASSERT_EQ(SetQuota("/team", {.size_bytes = 5000}), kOk);
  bool is_stopped = false;
  const Future writer = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
    CreateAndDelete(client, "/team/a/file", "/team/b/c/file", is_stopped, done);
  });
  ASSERT_EQ(Create("/team/a/large", 5000), kOk);
  WaitForEnforcement();
  EXPECT_EQ(*writer, kQuotaExceeded);
  is_stopped = true;
  test_.Wait(writer);
}

TEST_F(QuotaTest, DeleteEndsTheRestrictionDuringRenamesOfSplitDirectories) {
  std::vector<Future> renamers(4);
  for (size_t index = 0; index < renamers.size(); ++index) {
    test_.Mkdir(fmt::format("/team/a/{}", index));
    test_.Split(fmt::format("/team/a/{}", index), 4);
  }
  ASSERT_EQ(SetQuota("/team", {.size_bytes = 5000}), kOk);
  bool is_stopped = false;
  for (size_t index = 0; index < renamers.size(); ++index) {
    renamers[index] = test_.StartOnLoop([&, index](AsyncClient& client, const auto& done) {
      RenameBackAndForth(client, fmt::format("/team/a/{}", index),
                         fmt::format("/team/a/{}-renamed", index), is_stopped, done);
    });
  }
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    EXPECT_EQ(Create("/team/b/c/large", 5000), kOk);
    WaitForEnforcement();
    EXPECT_EQ(Create("/team/b/c/small", 1), kQuotaExceeded);
    EXPECT_EQ(test_.Wait(test_.StartDelete("/team/b/c/large")), kOk);
    WaitForEnforcement();
  }
  is_stopped = true;
  for (const Future& renamer : renamers) EXPECT_EQ(test_.Wait(renamer), kOk);
}

TEST_F(QuotaTest, IsEnforcedDuringUpdatesOfItsSplitDirectory) {
  test_.Split("/team", 3);
  ASSERT_EQ(SetQuota("/team", {.size_bytes = 5000}), kOk);
  bool is_stopped = false;
  std::vector<Future> updaters(8);
  for (Future& updater : updaters) {
    updater = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      UpdateModeUntilStopped(client, "/team", is_stopped, done);
    });
  }
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    EXPECT_EQ(Create("/team/b/c/large", 5000), kOk);
    WaitForEnforcement();
    EXPECT_EQ(Create("/team/a/small", 1), kQuotaExceeded);
    EXPECT_EQ(test_.Wait(test_.StartDelete("/team/b/c/large")), kOk);
    WaitForEnforcement();
    EXPECT_EQ(Create(fmt::format("/team/a/{}", round), 1), kOk);
  }
  is_stopped = true;
  for (const Future& updater : updaters) EXPECT_EQ(test_.Wait(updater), kOk);
}

TEST_F(QuotaTest, IdleUsageIsExactOnASlowNetwork) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 12}), kOk);
  test_.simulator().GetNetwork().GetConditions() = {.min_latency = 38ms, .max_latency = 42ms};
  test_.simulator().RunFor(10s);
  for (int round = 0; round < 10; ++round) {
    const Quota quota = GetQuota("/team").value_or(Quota());
    EXPECT_TRUE(quota.is_exact) << round;
    EXPECT_EQ(quota.entry_count, 4U);
  }
}

TEST_F(QuotaTest, ExactUsageIsCorrectDuringRenamesOnASlowNetwork) {
  test_.CreateFiles("/team/a", 8);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 12}), kOk);
  bool is_stopped = false;
  std::vector<Future> renamers(8);
  for (size_t index = 0; index < renamers.size(); ++index) {
    renamers[index] = test_.StartOnLoop([&, index](AsyncClient& client, const auto& done) {
      RenameBackAndForth(client, fmt::format("/team/a/file-{}", index),
                         fmt::format("/team/b/c/file-{}", index), is_stopped, done);
    });
  }
  for (const Duration max_latency : {5ms, 20ms, 60ms}) {
    test_.simulator().GetNetwork().GetConditions() = {max_latency / 10, max_latency};
    int exact_count = 0;
    for (int round = 0; round < 20; ++round) {
      ExpectRefusals();
      const Quota quota = GetQuota("/team").value_or(Quota());
      EXPECT_TRUE(!quota.is_exact || quota.entry_count == 12) << quota.entry_count;
      exact_count += quota.is_exact ? 1 : 0;
    }
    // At the highest latency, three rounds of polls outlast a pause of the renames.
    EXPECT_TRUE(exact_count > 0 || max_latency == 60ms) << max_latency / 1ms;
  }
  is_stopped = true;
  for (const Future& renamer : renamers) EXPECT_EQ(test_.Wait(renamer), kOk);
}

TEST_F(QuotaTest, LateChangeDoesNotApplyToANewDirectoryAtItsPath) {
  test_.Mkdir("/other/project");
  pb::ControlRequest request;
  request.mutable_quota()->set_path("/other/project");
  request.mutable_quota()->mutable_set()->set_entry_count(1);
  request.mutable_stamp()->set_id(1);
  *request.mutable_stamp() = test_.cluster().Control(request)->stamp();
  ASSERT_EQ(test_.Wait(test_.StartRmdir("/other/project")), kOk);
  test_.Mkdir("/other/project");
  ASSERT_TRUE(test_.cluster().Control(request).ok());
  EXPECT_FALSE(GetQuota("/other/project"));
}

TEST_F(QuotaTest, DeposedLeaderDoesNotReviveAClearedRestriction) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  Machine& leader = test_.GetLeaderMachine(1);
  leader.Pause();
  test_.simulator().RunFor(2s);
  ASSERT_EQ(ClearQuota("/team"), kOk);
  test_.simulator().RunFor(1s);
  leader.Resume();
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(Create(fmt::format("/team/{}/{}", index % 2 == 0 ? "a" : "b/c", index)), kOk);
    test_.simulator().RunFor(5ms);
  }
}

TEST_F(QuotaTest, PartitionIsCountedOnceAfterItsFormerShardFallsSilent) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 10}), kOk);
  const Future migration = test_.StartMigrate("/team/a", 5);
  test_.WaitForState(
      5, [](const ShardState& state) { return state.name_space.partitions().size() > 0; });
  test_.BlockCallsTo(2);
  test_.CreateFiles("/team/a", 5);
  WaitForEnforcement();
  EXPECT_EQ(GetExactEntryCount("/team"), 9);
  test_.Create("/team/a/last");
  WaitForEnforcement();
  ExpectRefusals();
  test_.UnblockCalls();
}

// The silent shard, whether the directory is a boundary before its migration, and its file count.
class QuotaHandoverTest : public QuotaTest,
                          public testing::WithParamInterface<std::tuple<ShardId, bool, int>> {};

TEST_P(QuotaHandoverTest, MovedEntriesCountOnceWhileAShardIsSilent) {
  const auto [silent_shard, is_boundary, file_count] = GetParam();
  is_boundary ? test_.MkdirOnShard("/team/a/moved", 2) : test_.Mkdir("/team/a/moved");
  test_.CreateFiles("/team/a/moved", file_count);
  const uint64_t entry_count = file_count + 5;
  ASSERT_EQ(SetQuota("/team", {.entry_count = entry_count + 31}), kOk);
  const Future migration = test_.StartMigrate("/team/a/moved", 5);
  test_.WaitForState(
      5, [](const ShardState& state) { return state.name_space.partitions().size() > 0; });
  test_.BlockCallsTo(silent_shard);
  for (int index = 0; index < 30; ++index) {
    EXPECT_EQ(Create(fmt::format("/team/b/c/{}", index)), kOk) << index;
    test_.simulator().RunFor(100ms);
  }
  EXPECT_EQ(GetQuota("/team").value_or(Quota()).entry_count, entry_count + 30);

  Machine& leader = test_.GetLeaderMachine(1);
  leader.Pause();
  test_.simulator().RunFor(2s);
  leader.Resume();
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/last"), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/b/c/refused"), kQuotaExceeded);
  test_.UnblockCalls();
  WaitForEnforcement();
  EXPECT_EQ(GetExactEntryCount("/team"), entry_count + 31);
}

INSTANTIATE_TEST_SUITE_P(SourceOrDestination, QuotaHandoverTest,
                         testing::Combine(testing::Values(2, 5), testing::Bool(),
                                          testing::Values(60, 600)));

// The parameter is the silent shard of a migration from shard 2 to shard 5.
class QuotaRestartTest : public QuotaTest, public testing::WithParamInterface<ShardId> {
 protected:
  QuotaRestartTest()
      : QuotaTest([](size_t, NodeOptions& options) {
          options.raft.min_snapshot_log_bytes = 1;
          options.raft.snapshot_log_ratio = 0;
        }) {}
};

TEST_P(QuotaRestartTest, MovedEntriesCountOnceAfterARestartFromSnapshots) {
  const ShardId silent_shard = GetParam();
  const std::string path = "/team/a/moved";
  test_.Mkdir(path);
  test_.CreateFiles(path, 600);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 606}), kOk);
  WaitForEnforcement();
  test_.StartMigrate(path, 5);
  test_.WaitForState(
      5, [](const ShardState& state) { return state.name_space.partitions().size() > 0; });
  test_.BlockCallsTo({2, 5});
  test_.simulator().RunFor(3s);
  // Not all nodes: two leaders could then share one, where BlockCallsTo has no effect.
  const ShardId restarted_shard = silent_shard == 2 ? 5 : 2;
  std::vector<size_t> indexes;
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
    if (replica.state().shard() == restarted_shard) indexes.push_back(index);
  });
  for (const size_t index : indexes) test_.cluster().GetMachine(index).Kill();
  for (const size_t index : indexes) test_.cluster().StartNode(index);
  test_.BlockCallsTo(silent_shard);
  test_.simulator().RunFor(8s);

  EXPECT_EQ(GetQuota("/team").value_or(Quota()).entry_count, 605);
  EXPECT_EQ(Create("/team/b/c/last"), kOk);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/b/c/refused"), kQuotaExceeded);
  test_.UnblockCalls();
}

INSTANTIATE_TEST_SUITE_P(SourceOrDestination, QuotaRestartTest, testing::Values(2, 5));

TEST_F(QuotaTest, ReadDoesNotFollowARenameOfItsDirectory) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 100}), kOk);
  const Future read = test_.StartOnLoop([](AsyncClient& client, const auto& done) {
    client.GetQuota("/team", [done](const auto& quota) { done(quota.code()); });
  });
  test_.simulator().RunFor(5ms);
  ASSERT_EQ(Rename("/team", "/renamed"), kOk);
  ASSERT_FALSE(read->has_value());
  ASSERT_EQ(SetQuota("/renamed", {.entry_count = 200}), kOk);
  EXPECT_EQ(test_.Wait(read), kNotFound);
}

TEST_F(QuotaTest, ChangeReturnsItsQuotaWhileTheDirectoryMigrates) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 100}), kOk);
  for (uint64_t limit = 101; limit < 120; ++limit) {
    const Future migration = test_.StartMigrate("/team", 5 + limit % 2);
    Quota quota;
    const Future change = test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.SetQuota("/team", {.entry_count = limit}, [&quota, done](const Result<Quota>& result) {
        if (result.ok()) quota = *result;
        done(result.code());
      });
    });
    ASSERT_EQ(test_.Wait(change), kOk);
    ASSERT_EQ(test_.Wait(migration), kOk);
    EXPECT_EQ(quota.limits.entry_count, limit);
    EXPECT_EQ(quota.entry_count, 4);
  }
}

TEST_F(QuotaTest, ReadsThatWaitForASilentShardBlockNoOtherRead) {
  constexpr int kReadCount = 1200;
  std::array<Machine*, 2> leaders{};
  for (Machine*& leader : leaders) {
    leader = &test_.GetLeaderMachine(2);
    leader->Pause();
    test_.simulator().RunFor(2s);
  }
  AsyncClient* other_client = test_.ReplaceClient(/*timeout=*/600s);
  test_.StartOnLoop([](AsyncClient& client, const auto&) {
    for (int index = 0; index < kReadCount; ++index) client.GetQuota("/team/a", [](const auto&) {});
  });
  test_.simulator().RunFor(14s);
  test_.UseClient(other_client);
  EXPECT_EQ(test_.Lookup("/team"), kOk);
  EXPECT_FALSE(GetQuota("/team"));
  for (Machine* leader : leaders) leader->Resume();
}

TEST_F(QuotaTest, IdenticalConcurrentChangesDoNotRestartEachOther) {
  constexpr uint64_t kChangeCount = 200;
  ASSERT_EQ(SetQuota("/other", {.entry_count = 1}), kOk);
  std::vector<Future> changes(kChangeCount);
  for (Future& change : changes) {
    change = test_.StartOnLoop([](AsyncClient& client, const auto& done) {
      client.SetQuota("/other", {.entry_count = 2},
                      [done](const auto& quota) { done(quota.code()); });
    });
  }
  const TimePoint start_time = test_.simulator().Now();
  for (const Future& change : changes) EXPECT_EQ(test_.Wait(change), kOk);
  EXPECT_LT((test_.simulator().Now() - start_time) / 1ms, 100);
}

TEST_F(QuotaTest, QuotaIsListedBetweenItsSourceAndItsDestination) {
  ASSERT_EQ(SetQuota("/other", {.entry_count = 100}), kOk);
  const Future migration = test_.StartMigrate("/other", 5);
  test_.WaitForState(5, [](const ShardState& state) {
    return !state.intents.imports().empty() && state.intents.imports()[0]->staged().has_prepared();
  });
  test_.BlockCallsTo(5);
  test_.WaitForState(4, [](const ShardState& state) { return state.counters.migrations() > 0; });
  pb::ControlRequest request;
  request.mutable_relay()->mutable_request()->set_list_quotas_after("");
  request.mutable_relay()->set_shard(4);
  EXPECT_EQ(test_.cluster().Control(request)->relay().migration_count(), 1);
  request.mutable_relay()->set_shard(5);
  const auto reply = test_.cluster().ControlAt(test_.GetLeaderIndex(5), request, 1s);
  test_.UnblockCalls();
  ASSERT_EQ(reply->relay().imported_quotas_size(), 1) << reply->ShortDebugString();
  EXPECT_EQ(reply->relay().imported_quotas(0).path(), "/other");
  EXPECT_EQ(test_.Wait(migration), kOk);
}

TEST_F(QuotaTest, DeposedLeaderListsNoObsoleteUsage) {
  ASSERT_EQ(SetQuota("/other", {.entry_count = 100}), kOk);
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(4);
  request.mutable_relay()->mutable_request()->set_list_quotas_after("");
  const size_t leader_index = test_.GetLeaderIndex(4);
  Machine& leader = test_.cluster().GetMachine(leader_index);
  Network& network = test_.simulator().GetNetwork();
  std::vector<Address> other_nodes = test_.cluster().GetAddresses();
  std::erase(other_nodes, leader.GetAddress());
  network.Partition({&leader.GetAddress(), 1}, other_nodes);
  leader.Pause();
  test_.Create("/other/file");
  leader.Resume();
  const auto reply = test_.cluster().ControlAt(leader_index, request, 1s);
  EXPECT_EQ(reply.code(), kUnavailable) << reply->ShortDebugString();
  network.Heal();
  EXPECT_EQ(test_.cluster().Control(request)->relay().quotas(0).usage().entry_count(), 1);
}

TEST_F(QuotaTest, ConcurrentRenamesAndCreatesStopAtTheLimitOfOnePartition) {
  for (int index = 0; index < 100; ++index) test_.Create(fmt::format("/other/{}", index));
  ASSERT_EQ(SetQuota("/team/b/c", {.entry_count = 10}), kOk);
  std::vector<Future> writes;
  for (int index = 0; index < 100; ++index) {
    writes.push_back(
        test_.StartRename(fmt::format("/other/{}", index), fmt::format("/team/b/c/{}", index)));
    if (index % 20 == 0)
      writes.push_back(test_.StartCreate(fmt::format("/team/b/c/new-{}", index)));
  }
  std::map<ErrorCode, int> counts;
  for (const Future& write : writes) ++counts[test_.Wait(write)];
  EXPECT_EQ(counts, (std::map<ErrorCode, int>{{kOk, 10}, {kQuotaExceeded, 95}}));
}

TEST_F(QuotaTest, UsageOfASilentShardSurvivesAFailoverOfTheOwner) {
  test_.CreateFiles("/team/b/c", 50);
  ASSERT_EQ(SetQuota("/team", {.entry_count = 100}), kOk);
  test_.simulator().RunFor(500ms);
  test_.BlockCallsTo(3);
  const size_t leader_index = test_.GetLeaderIndex(1);
  test_.cluster().GetMachine(leader_index).Kill();
  test_.CreateFiles("/team/a", 46);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/a/new"), kQuotaExceeded);
  test_.UnblockCalls();
  test_.cluster().StartNode(leader_index);
}

TEST_F(QuotaTest, LargeDirectoryInDoubtDoesNotDelayCreatesFarBelowTheLimit) {
  test_.Mkdir("/other/d");
  test_.CreateFiles("/other/d", 300);
  ASSERT_EQ(SetQuota("/team/b/c", {.entry_count = 1000000}), kOk);
  const Future rename = test_.StartRename("/other/d", "/team/b/c/d");
  test_.WaitForState(3, [](const ShardState& state) { return state.intents.has_locks(); });
  test_.BlockCallsTo({3, 4});
  EXPECT_EQ(Create("/team/b/c/new"), kOk);
  test_.UnblockCalls();
  test_.Wait(rename);
}

TEST_F(QuotaTest, LoggedUsageOfARemovedTreeDoesNotReturn) {
  test_.CreateFiles("/team/b/c", 50);
  ASSERT_EQ(SetQuota("/team/b", {.entry_count = 60}), kOk);
  WaitForEnforcement();
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/team/b/c")), kOk);
  WaitForEnforcement();
  test_.CreateFiles("/team/b", 20);
  test_.BlockCallsTo(3);
  test_.MkdirOnShard("/team/b/d", 2);
  WaitForEnforcement();
  EXPECT_EQ(Create("/team/b/new"), kOk);
  test_.UnblockCalls();
}

TEST_F(QuotaTest, FullQuotaOfTheRootRefusesARestore) {
  test_.Mkdir("/other/d");
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/other/d")), kOk);
  ASSERT_EQ(SetQuota("/", {.entry_count = 1}), kOk);
  const std::string id = test_.ListTrash().at(0).id;
  EXPECT_EQ(test_.Wait(test_.StartRestore(id)), kQuotaExceeded);
  EXPECT_EQ(test_.Wait(test_.StartRestore(id, {"/team/a/d"})), kQuotaExceeded);
}

TEST_F(QuotaTest, ClearedQuotaLeavesNoStateAndNoPolls) {
  ASSERT_EQ(SetQuota("/team", {.entry_count = 4}), kOk);
  EXPECT_EQ(CountQuotaStates(), 3);
  ASSERT_EQ(ClearQuota("/team"), kOk);
  test_.simulator().RunFor(1s);
  const uint64_t poll_count = CountPolls();
  test_.simulator().RunFor(3 * UsageReporter::kPollExpiry);
  EXPECT_EQ(CountQuotaStates(), 0);
  EXPECT_EQ(CountPolls(), poll_count);
  test_.Merge("/team");
}

}  // namespace
}  // namespace ridgeway::simulation
