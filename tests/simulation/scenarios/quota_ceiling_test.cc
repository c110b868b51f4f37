// A quota holds while the shard that stores it is silent.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "shard/load/fragment_planner.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

constexpr ShardId kOwnerShard = 6;
constexpr int kHeadroom = 60;
constexpr int kAllowance = 15;  // Three quarters of the share of each of three shards.
constexpr Duration kDetectionDelay = 4s;

// /team is on kOwnerShard, /team/a on shard 2, and /team/b on shard 3.
class QuotaCeilingTest : public testing::Test {
 protected:
  explicit QuotaCeilingTest(std::function<void(size_t, NodeOptions&)> configure_node = nullptr)
      : test_(1, std::move(configure_node)) {
    test_.MkdirOnShard("/team", kOwnerShard);
    test_.MkdirOnShard("/team/a", 2);
    test_.MkdirOnShard("/team/b", 3);
    test_.Mkdir("/team/a/nested");
  }
  ~QuotaCeilingTest() override { test_.UnblockCalls(); }

  void SetQuota(const std::string& path, const QuotaLimits& limits) {
    const Future future = test_.StartOnLoop([=](AsyncClient& client, const auto& done) {
      client.SetQuota(path, limits, [done](const Result<Quota>& quota) { done(quota.code()); });
    });
    ASSERT_EQ(test_.Wait(future), kOk);
  }

  // Leaves room for kHeadroom entries after `file_count` files in /team/a/nested.
  void FillAndSetQuota(size_t file_count) {
    test_.CreateFiles("/team/a/nested", file_count);
    SetQuota("/team", {.entry_count = 3 + file_count + kHeadroom});
  }

  // Drops only the polls and queries, so that all shards still take part in other work.
  void SilenceQuotas() {
    test_.BlockRequests([](ShardId, const pb::ShardRequest& request) {
      return request.has_quota_poll() || request.routed_quota().reads_restriction();
    });
  }

  // The quota's shard still admits a directory, but does not learn of its usage.
  void SilencePolls() {
    test_.BlockRequests(
        [](ShardId, const pb::ShardRequest& request) { return request.has_quota_poll(); });
  }

  // Creates files in `directory`, slower than the shard reacts, until it refuses one or `max_count`
  // are created. Returns their count.
  int Grow(const std::string& directory, int max_count = 2 * kHeadroom, uint64_t size = 0) {
    test_.simulator().RunFor(kDetectionDelay);
    for (int count = 0; count < max_count; ++count) {
      const std::string path = fmt::format("{}/new-{}", directory, next_file_index_++);
      const ErrorCode code =
          test_.Wait(test_.StartOnLoop([=](AsyncClient& client, const auto& done) {
            client.Create(path, {.size = size}, [done](const auto& entry) { done(entry.code()); });
          }));
      if (code != kOk) {
        EXPECT_EQ(code, kUnavailable);
        return count;
      }
      test_.simulator().RunFor(400ms);
    }
    return max_count;
  }

  void Migrate(const std::string& path, ShardId shard) {
    ASSERT_EQ(test_.Wait(test_.StartMigrate(path, shard)), kOk);
  }

  Scenario test_;
  int next_file_index_ = 0;
};

TEST_F(QuotaCeilingTest, EachShardGrowsByItsAllowanceUntilTheOwnerAnswers) {
  FillAndSetQuota(100);
  SilenceQuotas();
  EXPECT_EQ(Grow("/team/a"), kAllowance);
  EXPECT_EQ(Grow("/team/b"), kAllowance);
  test_.UnblockCalls();
  EXPECT_EQ(Grow("/team/a", kHeadroom - 2 * kAllowance), kHeadroom - 2 * kAllowance);
}

TEST_F(QuotaCeilingTest, GrowthBeyondTheAllowanceWaitsForTheOwner) {
  FillAndSetQuota(0);
  test_.Create("/outside");
  SilenceQuotas();
  ASSERT_EQ(Grow("/team/a"), kAllowance);
  const Future create = test_.StartCreate("/team/a/waiting");
  const Future rename = test_.StartRename("/outside", "/team/a/renamed");
  test_.simulator().RunFor(3s);
  EXPECT_FALSE(create->has_value() || rename->has_value());
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(create), kOk);
  EXPECT_EQ(test_.Wait(rename), kOk);
}

TEST_F(QuotaCeilingTest, ByteLimitIsDividedToo) {
  SetQuota("/team", {.size_bytes = kHeadroom * (uint64_t{1} << 58)});
  SilenceQuotas();
  EXPECT_EQ(Grow("/team/a", kHeadroom), kHeadroom);
  EXPECT_EQ(Grow("/team/a", kHeadroom, /*size=*/uint64_t{1} << 58), kAllowance);
}

TEST_F(QuotaCeilingTest, LargestLimitsRefuseNothing) {
  SetQuota("/team", {.entry_count = UINT64_MAX, .size_bytes = UINT64_MAX});
  SilenceQuotas();
  EXPECT_EQ(Grow("/team/a", 5, /*size=*/1'000'000), 5);
}

TEST_F(QuotaCeilingTest, AllowanceFollowsTheUsageOfAllShards) {
  FillAndSetQuota(0);
  test_.CreateFiles("/team/a", kHeadroom - 12);
  test_.simulator().RunFor(1s);
  SilenceQuotas();
  for (const char* directory : {"/team/a", "/team/b"}) {
    const int count = Grow(directory);
    EXPECT_GE(count, 2) << directory;
    EXPECT_LE(count, 4) << directory;
  }
}

TEST_F(QuotaCeilingTest, DeleteEndsTheRefusal) {
  FillAndSetQuota(0);
  SilenceQuotas();
  ASSERT_EQ(Grow("/team/a"), kAllowance);
  ASSERT_EQ(test_.Wait(test_.StartDelete("/team/a/new-0")), kOk);
  EXPECT_EQ(Grow("/team/a"), 1);
}

TEST_F(QuotaCeilingTest, FilesThatAreRenamedToAnotherShardStillCount) {
  FillAndSetQuota(0);
  SilenceQuotas();
  ASSERT_EQ(Grow("/team/a"), kAllowance);
  for (int index = 0; index < kAllowance; ++index) {
    const Future rename =
        test_.StartRename(fmt::format("/team/a/new-{}", index), fmt::format("/team/b/{}", index));
    ASSERT_EQ(test_.Wait(rename), kOk);
  }
  EXPECT_EQ(Grow("/team/a"), 0);
  EXPECT_EQ(Grow("/team/b"), kAllowance);
}

TEST_F(QuotaCeilingTest, NewLeaderGetsNoNewAllowance) {
  FillAndSetQuota(0);
  SilenceQuotas();
  ASSERT_EQ(Grow("/team/a", 10), 10);
  const size_t leader_index = test_.GetLeaderIndex(2);
  test_.cluster().GetMachine(leader_index).Kill();
  test_.cluster().StartNode(leader_index);
  test_.simulator().RunFor(10s);  // Each new leader needs kDetectionDelay.
  EXPECT_EQ(Grow("/team/a"), kAllowance - 10);
}

TEST_F(QuotaCeilingTest, HoldsIfTheOwnerFailsBeforeItsFirstPoll) {
  test_.MkdirOnShard("/solo", kOwnerShard);
  test_.Mkdir("/solo/a");
  SetQuota("/solo", {.entry_count = kHeadroom});
  test_.simulator().RunFor(1s);
  SilenceQuotas();
  Migrate("/solo/a", 4);
  EXPECT_EQ(Grow("/solo/a"), 0);
  test_.UnblockCalls();
  EXPECT_EQ(Grow("/solo/a", 1), 1);
}

TEST_F(QuotaCeilingTest, PartitionThatARenameBringsInHasNoAllowance) {
  test_.MkdirOnShard("/outside/placed", 4);
  FillAndSetQuota(0);
  SilencePolls();
  ASSERT_EQ(test_.Wait(test_.StartRename("/outside", "/team/a/inside")), kOk);
  SilenceQuotas();
  EXPECT_EQ(Grow("/team/a/inside/placed"), 0);
  ASSERT_EQ(test_.Wait(test_.StartRename("/team/a/inside", "/outside")), kOk);
  EXPECT_EQ(Grow("/outside/placed", 1), 1);
}

TEST_F(QuotaCeilingTest, PartitionThatPreparedBeforeTheQuotaWasSetHasNoAllowance) {
  test_.MkdirOnShard("/outside", 4);
  test_.BlockCalls(
      [](ShardId, const pb::ShardCommand& command) { return command.prepare().has_destination(); });
  const Future rename = test_.StartRename("/outside", "/team/a/inside");
  test_.WaitForState(4, [](const ShardState& state) { return state.intents.has_locks(); });
  SetQuota("/team/a", {.entry_count = kHeadroom});
  ASSERT_TRUE(test_.FindLeaderState(4)->intents.has_locks());
  SilencePolls();
  ASSERT_EQ(test_.Wait(rename), kOk);
  SilenceQuotas();
  EXPECT_EQ(Grow("/team/a/inside"), 0);
}

TEST_F(QuotaCeilingTest, WritesFarBelowTheLimitLogNoCeiling) {
  SetQuota("/team", {.entry_count = 1'000'000, .size_bytes = 1'000'000});
  const auto get_restriction = [this] {
    const Partition* partition =
        test_.FindLeaderState(2)->name_space.partitions().FindByKey({"/team/a", 0});
    return partition->quota.value_or(pb::QuotaState()).restrictions(0);
  };
  const pb::QuotaRestriction expected = get_restriction();
  ASSERT_TRUE(expected.has_ceiling());
  ASSERT_EQ(Grow("/team/a", 20, /*size=*/1), 20);
  EXPECT_EQ(get_restriction().SerializeAsString(), expected.SerializeAsString());
}

TEST_F(QuotaCeilingTest, FastWriterIsRefusedWithinTwoSecondsOfTheSilence) {
  FillAndSetQuota(0);
  SilenceQuotas();
  test_.CreateFiles("/team/a", kAllowance);
  test_.simulator().RunFor(1700ms);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/team/a/excess")), kUnavailable);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/team/b/allowed")), kOk);
}

// The parameter is the delay of the rename in milliseconds. The values span one poll interval.
class QuotaCeilingDelayTest : public QuotaCeilingTest, public testing::WithParamInterface<int> {};

TEST_P(QuotaCeilingDelayTest, EstimateAfterALargeRenameRaisesNoAllowance) {
  FillAndSetQuota(3000);
  test_.simulator().RunFor(GetParam() * 1ms);
  ASSERT_EQ(test_.Wait(test_.StartRename("/team/a/nested", "/team/b/nested")), kOk);
  test_.simulator().RunFor(160ms);
  SilenceQuotas();
  const int count = Grow("/team/a");
  EXPECT_LE(count + Grow("/team/b"), kHeadroom);
}

INSTANTIATE_TEST_SUITE_P(Delays, QuotaCeilingDelayTest, testing::Range(0, 250, 25));

// An expected failure, for the known issue in docs/quotas.md.
TEST_F(QuotaCeilingTest, KnownIssueDirectoryJustBeforeTheSilenceLowersAllAllowances) {
  test_.MkdirOnShard("/outside", 4);
  test_.Mkdir("/outside/tree");
  test_.CreateFiles("/outside/tree", 600);
  SetQuota("/team", {.entry_count = 604 + kHeadroom});
  ASSERT_EQ(test_.Wait(test_.StartRename("/outside/tree", "/team/tree")), kOk);
  SilenceQuotas();
  int count = Grow("/team/a");
  count += Grow("/team/b");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(count, kHeadroom), "kHeadroom");
}

TEST_F(QuotaCeilingTest, RenameOutAndBackIsRefused) {
  test_.MkdirOnShard("/outside", 4);
  FillAndSetQuota(100);
  SilenceQuotas();
  ASSERT_EQ(test_.Wait(test_.StartRename("/team/a/nested", "/outside/tree")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRename("/outside/tree", "/team/b/tree")), kUnavailable);
  const int count = Grow("/team/a");
  EXPECT_LE(count + Grow("/team/b"), kHeadroom + 101);
}

TEST_F(QuotaCeilingTest, DirectoryWithinTheAllowanceNeedsNoAnswer) {
  test_.MkdirOnShard("/outside", 4);
  test_.Mkdir("/outside/tree");
  test_.CreateFiles("/outside/tree", 9);
  FillAndSetQuota(0);
  SilenceQuotas();
  test_.simulator().RunFor(kDetectionDelay);
  ASSERT_EQ(test_.Wait(test_.StartRename("/outside/tree", "/team/a/tree")), kOk);
  EXPECT_EQ(Grow("/team/a"), kAllowance - 10);
}

// Without the controller, the routes of the other nodes still lead to the former shard.
TEST_F(QuotaCeilingTest, RestrictionNeedsNoRouteToTheOwner) {
  FillAndSetQuota(0);
  test_.CreateFiles("/team/a", kHeadroom - 1);
  test_.StartMigrate("/team", 5);
  test_.WaitForState(5, [](const ShardState& state) { return !state.intents.imports().empty(); });
  test_.BlockCallsTo(kControllerGroup);
  test_.WaitForState(5, [](const ShardState& state) { return state.intents.imports().empty(); });
  test_.BlockCallsTo({kControllerGroup, kOwnerShard});
  test_.Create("/team/a/last");
  test_.simulator().RunFor(1500ms);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/team/a/excess")), kQuotaExceeded);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/team/b/excess")), kQuotaExceeded);
}

TEST_F(QuotaCeilingTest, RenameWaitsForAShortOutage) {
  test_.MkdirOnShard("/outside", 4);
  FillAndSetQuota(0);
  SilenceQuotas();
  const Future rename = test_.StartRename("/outside", "/team/a/tree");
  test_.simulator().RunFor(500ms);
  EXPECT_FALSE(rename->has_value());
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(rename), kOk);
}

TEST_F(QuotaCeilingTest, ReplacementOnAnotherShardReturnsTheAllowance) {
  FillAndSetQuota(0);
  SilenceQuotas();
  for (int index = 0; index < 2 * kAllowance; ++index) {
    // A file takes the optimistic path, and a directory the locking one.
    test_.Create("/team/a/tmp");
    ASSERT_EQ(test_.Wait(test_.StartRename("/team/a/tmp", "/team/b/file", true)), kOk);
    test_.Mkdir("/team/a/tmp");
    ASSERT_EQ(test_.Wait(test_.StartRename("/team/a/tmp", "/team/b/directory", true)), kOk);
    test_.simulator().RunFor(300ms);
  }
  EXPECT_EQ(Grow("/team/a"), kAllowance - 2);
  EXPECT_EQ(Grow("/team/b"), kAllowance);
}

// The parameters are the directory's file count, and the shard of its parent.
class QuotaAdmissionTest : public QuotaCeilingTest,
                           public testing::WithParamInterface<std::tuple<size_t, ShardId>> {
 protected:
  QuotaAdmissionTest() {
    test_.MkdirOnShard("/outside", std::get<1>(GetParam()));
    test_.Mkdir("/outside/tree");
    test_.CreateFiles("/outside/tree", std::get<0>(GetParam()));
    FillAndSetQuota(0);
  }

  void ExpectAdmissionAfterOutage(absl::FunctionRef<Future()> start_move) {
    SilenceQuotas();
    EXPECT_EQ(test_.Wait(start_move()), kUnavailable);
    EXPECT_EQ(test_.Lookup("/team/a/tree"), kNotFound);
    test_.UnblockCalls();
    test_.simulator().RunFor(kDetectionDelay);
    EXPECT_EQ(test_.Wait(start_move()), kOk);
    EXPECT_EQ(test_.Walk("/team/a/tree").size(), std::get<0>(GetParam()));
  }
};

TEST_P(QuotaAdmissionTest, RenameBeyondTheAllowanceNeedsTheOwner) {
  ExpectAdmissionAfterOutage([&] { return test_.StartRename("/outside/tree", "/team/a/tree"); });
}

TEST_P(QuotaAdmissionTest, RestoreBeyondTheAllowanceNeedsTheOwner) {
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/outside/tree")), kOk);
  const std::string id = test_.ListTrash()[0].id;
  ExpectAdmissionAfterOutage(
      [&] { return test_.StartRestore(id, {.destination = "/team/a/tree"}); });
}

INSTANTIATE_TEST_SUITE_P(Sources, QuotaAdmissionTest,
                         testing::Combine(testing::Values(40, 600), testing::Values(2, 4)));

// The parameters are the migrating directory, and the pause between migrations in milliseconds.
class QuotaMigrationTest : public QuotaCeilingTest,
                           public testing::WithParamInterface<std::tuple<std::string, int>> {
 protected:
  void MigrateFor(Duration duration) {
    for (const TimePoint end = test_.simulator().Now() + duration; test_.simulator().Now() < end;) {
      Migrate(std::get<0>(GetParam()), kFirstShard + migration_count_++ % Scenario::kShardCount);
      test_.simulator().RunFor(std::get<1>(GetParam()) * 1ms);
    }
  }

  int migration_count_ = 0;
};

TEST_P(QuotaMigrationTest, RestrictionFollowsTheUsageWithinTwoSeconds) {
  FillAndSetQuota(0);
  test_.CreateFiles("/team/b", kHeadroom - 1);
  for (int cycle = 0; cycle < 3; ++cycle) {
    ASSERT_EQ(test_.Wait(test_.StartCreate("/team/b/last")), kOk);
    MigrateFor(1800ms);
    ASSERT_EQ(test_.Wait(test_.StartCreate("/team/a/excess")), kQuotaExceeded);
    ASSERT_EQ(test_.Wait(test_.StartDelete("/team/b/last")), kOk);
    MigrateFor(1800ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Intervals, QuotaMigrationTest,
                         testing::Combine(testing::Values("/team", "/team/a", "/team/b"),
                                          testing::Values(0, 10, 30, 80, 200)));

// The parameter is the pause between splits in milliseconds.
class QuotaHotSplitTest : public QuotaCeilingTest, public testing::WithParamInterface<int> {
 protected:
  // Each split tries to move the fragment that stores the quota to the next shard.
  void SplitFor(Duration duration) {
    for (const TimePoint end = test_.simulator().Now() + duration; test_.simulator().Now() < end;) {
      const ShardId destination = owner_shard_ % Scenario::kShardCount + 1;
      const FragmentPlan plan{.fragments = {{{0, kMaxNameHash / 2}, destination}}};
      ClusterMember& node = *test_.cluster().FindMember(test_.GetLeaderIndex(owner_shard_));
      test_.GetLeaderMachine(owner_shard_)
          .GetProcess()
          ->GetLoop()
          .StartTimer({}, [&node, plan, source = owner_shard_] {
            node.replicas().FindReplica(source)->SplitHotDirectory("/team", plan);
          });
      test_.simulator().RunFor(GetParam() * 1ms);
      const Partition* partition =
          test_.FindLeaderState(destination)->name_space.partitions().FindByKey({"/team", 0});
      if (partition == nullptr || !partition->HasQuotaLimits()) continue;
      owner_shard_ = destination;
      ++handover_count_;
    }
  }

  ShardId owner_shard_ = kOwnerShard;
  int handover_count_ = 0;
};

TEST_P(QuotaHotSplitTest, RestrictionFollowsTheUsageWithinTwoSeconds) {
  FillAndSetQuota(0);
  test_.CreateFiles("/team/b", kHeadroom - 1);
  for (int cycle = 0; cycle < 3; ++cycle) {
    ASSERT_EQ(test_.Wait(test_.StartCreate("/team/b/last")), kOk);
    SplitFor(1800ms);
    ASSERT_EQ(test_.Wait(test_.StartCreate("/team/a/excess")), kQuotaExceeded);
    ASSERT_EQ(test_.Wait(test_.StartDelete("/team/b/last")), kOk);
    SplitFor(1800ms);
  }
  EXPECT_GE(handover_count_, 6);
}

INSTANTIATE_TEST_SUITE_P(Intervals, QuotaHotSplitTest, testing::Values(30, 100, 200));

// A random backoff decides how close to the deadline the last attempt of each call starts.
TEST_F(QuotaCeilingTest, RefusedWriteNeverEndsWithAnUnknownOutcome) {
  FillAndSetQuota(0);
  SilenceQuotas();
  ASSERT_EQ(Grow("/team/a"), kAllowance);
  std::vector<Future> creates;
  for (int index = 0; index < 2000; ++index) {
    creates.push_back(test_.StartCreate(fmt::format("/team/a/refused-{}", index)));
    test_.simulator().RunFor(20ms);
  }
  int unknown_count = 0;
  for (const Future& create : creates) unknown_count += test_.Wait(create) != kUnavailable;
  EXPECT_EQ(unknown_count, 0);
}

// The parameter is the number of old files. Apply counts only a small directory.
class QuotaCeilingSizeTest : public QuotaCeilingTest, public testing::WithParamInterface<size_t> {};

TEST_P(QuotaCeilingSizeTest, MigrationsConserveTheAllowance) {
  FillAndSetQuota(GetParam());
  SilenceQuotas();
  int count = Grow("/team/a/nested", 5);
  Migrate("/team/a/nested", 4);
  count += Grow("/team/a/nested", 2);
  ASSERT_EQ(count, 7);
  Migrate("/team/a/nested", 5);
  count += Grow("/team/a/nested");
  EXPECT_EQ(count + Grow("/team/a"), kAllowance);
  Migrate("/team/a/nested", 3);
  EXPECT_EQ(Grow("/team/a/nested"), kAllowance);
  EXPECT_EQ(Grow("/team/b"), 0);
}

TEST_P(QuotaCeilingSizeTest, SplitAndMergeConserveTheAllowance) {
  FillAndSetQuota(GetParam());
  SilenceQuotas();
  Migrate("/team/a/nested", 4);
  test_.Merge("/team/a/nested");
  ASSERT_EQ(Grow("/team/a", 5), 5);
  test_.Split("/team/a/nested", 2);
  test_.Merge("/team/a/nested");
  const int count = Grow("/team/a");
  EXPECT_EQ(count + Grow("/team/b"), 2 * kAllowance - 5);
}

TEST_P(QuotaCeilingSizeTest, RenameWithinTheQuotaAddsNoAllowance) {
  FillAndSetQuota(GetParam());
  SilenceQuotas();
  ASSERT_EQ(test_.Wait(test_.StartRename("/team/a/nested", "/team/b/nested")), kOk);
  const int count = Grow("/team/a");
  EXPECT_EQ(count + Grow("/team/b"), 2 * kAllowance);
}

TEST_P(QuotaCeilingSizeTest, DirectoryFromOutsideCountsAsGrowth) {
  test_.Mkdir("/outside");
  test_.CreateFiles("/outside", GetParam());
  FillAndSetQuota(0);
  SilencePolls();
  ASSERT_EQ(test_.Wait(test_.StartRename("/outside", "/team/a/inside")), kOk);
  SilenceQuotas();
  EXPECT_EQ(Grow("/team/a"), 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, QuotaCeilingSizeTest, testing::Values(40, 600));

class QuotaCeilingGateTest : public QuotaCeilingTest {
 protected:
  QuotaCeilingGateTest()
      : QuotaCeilingTest([](size_t, NodeOptions& options) {
          options.feature_versions = {5, 5};
        }) {}
};

// A shard of release 0.2.0 logs the restriction that it gets, with any unknown field.
TEST_F(QuotaCeilingGateTest, FeatureVersion5SendsNoShare) {
  int poll_count = 0;
  test_.BlockRequests([&](ShardId, const pb::ShardRequest& request) {
    poll_count += request.has_quota_poll() ? 1 : 0;
    EXPECT_FALSE(request.quota_poll().restriction().has_share());
    return false;
  });
  FillAndSetQuota(0);
  test_.UnblockCalls();
  EXPECT_GT(poll_count, 0);
}

TEST_F(QuotaCeilingGateTest, FeatureVersion5StoresNoNewField) {
  SetQuota("/team", {.entry_count = 10});
  SilenceQuotas();
  Migrate("/team/b", 4);
  EXPECT_EQ(Grow("/team/b"), 10);
  const Partition* partition =
      test_.FindLeaderState(4)->name_space.partitions().FindByKey({"/team/b", 0});
  const pb::QuotaRestriction stored = partition->quota.value_or(pb::QuotaState()).restrictions(0);
  EXPECT_FALSE(stored.has_ceiling() || stored.has_share() || stored.is_local());
}

}  // namespace
}  // namespace ridgeway::simulation
