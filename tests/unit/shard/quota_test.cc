#include "namespace/quota.h"

#include <gmock/gmock.h>

#include <ctime>

#include "shard/cut/audit.h"
#include "shard/quota/quota_aggregator.h"
#include "shard/state/apply_command.h"
#include "shard/state/quota_ceiling.h"
#include "shard/state/snapshot.h"

namespace ridgeway {
namespace {

using enum ErrorCode;
using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;

class QuotaStateTest : public testing::Test {
 protected:
  QuotaStateTest() { Execute({.operation = kMkdir, .path = "/q"}); }
  ~QuotaStateTest() override { EXPECT_THAT(AuditShard(ShardImage(state_)).problems(), IsEmpty()); }

  ErrorCode Execute(const Request& request) {
    return state_.executor.Execute(request, {}).result.error;
  }

  ErrorCode WriteSize(Operation operation, std::string_view path, uint64_t size,
                      bool replace = false) {
    Request request{.operation = operation, .path = path};
    request.size = size;
    request.replace = replace;
    return Execute(request);
  }

  void CreateLargeDirectory(const std::string& path) {
    ASSERT_EQ(Execute({.operation = kMkdir, .path = path}), kOk);
    for (int index = 0; index <= kMaxInlineCountedEntries; ++index) {
      ASSERT_EQ(WriteSize(kCreate, path + "/" + std::to_string(index), 1), kOk);
    }
  }

  Partition& GetPartition() const { return *state_.name_space.partitions().FindByKey({"/q", 0}); }

  pb::QuotaCommand CountPartition() const {
    const Partition& partition = GetPartition();
    const pb::QuotaState quota = partition.quota.value_or(pb::QuotaState());
    pb::QuotaCommand command;
    pb::UsageCorrection& correction = *command.add_corrections();
    correction.set_directory_id(partition.directory_id);
    correction.set_version(partition.version);
    correction.set_uncounted_change_count(quota.uncounted_change_count());
    (CountUsage(state_.name_space.tree(), {partition.directory_key}).value_or(Usage()) -
     Usage::FromProto(quota.usage()))
        .CopyTo(*correction.mutable_difference());
    return command;
  }

  void SetLimits(uint64_t entry_count, uint64_t size_bytes) {
    pb::QuotaCommand command;
    command.mutable_request()->set_path("/q");
    command.mutable_request()->mutable_set()->set_entry_count(entry_count);
    command.mutable_request()->mutable_set()->set_size_bytes(size_bytes);
    ASSERT_EQ(ApplyQuotaCommand(state_, command).reply.outcome(), pb::ShardReply::OK);
    ApplyQuotaCommand(state_, CountPartition());
  }

  pb::QuotaState GetState() const { return GetPartition().quota.value_or(pb::QuotaState()); }

  ShardState state_{kFirstShard, 7};
};

// A search of all ancestors for each ancestor takes over 400 ms at this depth.
TEST(QuotaCeilingTest, SearchForTheQuotasAboveADeepPartitionTakesLinearTime) {
  ShardState state(kFirstShard, 7);
  state.feature_version = kQuotaCeilingFeatureVersion;
  Partition partition;
  partition.quota.emplace();
  while (partition.prefix.size() < kMaxRenamedPathBytes) partition.prefix += "/x";
  const std::clock_t start_time = std::clock();
  AddMissingRestrictions(state, partition);
  EXPECT_LT(std::clock() - start_time, CLOCKS_PER_SEC / 20);
}

TEST_F(QuotaStateTest, OnePartitionEnforcesItsEntryLimitExactly) {
  SetLimits(2, UINT64_MAX);
  EXPECT_EQ(Execute({.operation = kMkdir, .path = "/q/d"}), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/d/f", 1), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/g", 0), kQuotaExceeded);
  EXPECT_EQ(Execute({.operation = kMkdir, .path = "/q/g"}), kQuotaExceeded);
  EXPECT_EQ(Execute({.operation = kMkdir, .path = "/q/d"}), kExists);
  EXPECT_EQ(WriteSize(kCreate, "/q/d/f", 5, /*replace=*/true), kOk);
  EXPECT_EQ(Execute({.operation = kDelete, .path = "/q/d/f"}), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/g", 0), kOk);
}

TEST_F(QuotaStateTest, ByteLimitRefusesGrowthOnceItIsReached) {
  SetLimits(100, 10);
  EXPECT_EQ(WriteSize(kCreate, "/q/f", 20), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/empty", 0), kQuotaExceeded);
  EXPECT_EQ(WriteSize(kUpdate, "/q/f", 21), kQuotaExceeded);
  EXPECT_EQ(WriteSize(kCreate, "/q/f", 21, /*replace=*/true), kQuotaExceeded);
  EXPECT_EQ(Execute({.operation = kUpdate, .path = "/q/f"}), kOk);
  EXPECT_EQ(WriteSize(kUpdate, "/q/f", 10), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/g", 1), kQuotaExceeded);
  EXPECT_EQ(WriteSize(kCreate, "/q/empty", 0), kOk);
}

TEST_F(QuotaStateTest, SumOfSizesDoesNotWrap) {
  SetLimits(100, UINT64_MAX);
  EXPECT_EQ(WriteSize(kCreate, "/q/f", UINT64_MAX - 1), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/g", 5), kOk);
  EXPECT_EQ(WriteSize(kCreate, "/q/h", 5), kQuotaExceeded);
}

TEST_F(QuotaStateTest, CountKeepsTheWritesSinceItsStart) {
  CreateLargeDirectory("/q/large");
  SetLimits(1000, 1000);
  ASSERT_EQ(Execute({.operation = kRemoveTree, .path = "/q/large"}), kOk);
  EXPECT_FALSE(GetState().is_exact());
  const pb::QuotaCommand count = CountPartition();
  WriteSize(kCreate, "/q/f", 7);
  ApplyQuotaCommand(state_, count);
  EXPECT_TRUE(GetState().is_exact());
  EXPECT_EQ(Usage::FromProto(GetState().usage()), (Usage{1, 7}));
}

TEST_F(QuotaStateTest, LargeRemovalDuringACountNeedsAnotherCount) {
  CreateLargeDirectory("/q/first");
  CreateLargeDirectory("/q/second");
  SetLimits(1000, 1000);
  Execute({.operation = kRemoveTree, .path = "/q/first"});
  const pb::QuotaCommand count = CountPartition();
  Execute({.operation = kRemoveTree, .path = "/q/second"});
  ApplyQuotaCommand(state_, count);
  EXPECT_FALSE(GetState().is_exact());
}

TEST_F(QuotaStateTest, VisitBelowSkipsSiblingsWithTheSameStart) {
  for (const char* path : {"/q", "/q-1", "/q/a", "/q0"}) {
    Execute({.operation = kMkdir, .path = path});
    pb::SplitRequest split;
    split.set_path(path);
    ApplySplit(state_, split);
  }
  std::vector<std::string> prefixes;
  state_.name_space.partitions().VisitBelow(
      "/q", [&](const Partition& partition) { prefixes.push_back(partition.prefix); });
  EXPECT_THAT(prefixes, ElementsAre("/q", "/q/a"));
}

// A directory with a limit of 100 entries, whose lower half is on shard 1.
class QuotaAggregatorTest : public testing::Test {
 protected:
  static constexpr EntryId kDirectoryId = 77;
  static constexpr HashRange kLowerHalf{0, 999};
  static constexpr HashRange kUpperHalf{1000, kMaxNameHash};

  static pb::QuotaLimits MakeLimits() {
    pb::QuotaLimits limits;
    limits.set_entry_count(100);
    return limits;
  }

  QuotaAggregatorTest() {
    PlaceFragment(1, kLowerHalf, 40);
    PlaceFragment(2, kUpperHalf, 40);
    for (int round = 0; round < 3; ++round) RunRound();
  }

  void PlaceFragment(ShardId shard, HashRange range, int64_t entry_count) {
    pb::QuotaPollReply& reply = replies_[shard];
    reply.set_partition_count(1);
    reply.mutable_usage()->set_entry_count(entry_count);
    reply.set_is_exact(true);
    reply.set_tiling_checksum(ComputeTilingChecksum(kDirectoryId, range));
  }

  std::vector<ShardId> RunRound() {
    now_ += 250ms;
    std::vector<ShardId> shards = aggregator_.StartRound(/*shard_count=*/4, now_);
    for (const ShardId shard : shards) aggregator_.FinishPoll(shard, &replies_[shard]);
    aggregator_.SumReplies(now_);
    return shards;
  }

  TimePoint now_;
  std::map<ShardId, pb::QuotaPollReply> replies_;
  QuotaAggregator aggregator_{kDirectoryId, 1, MakeLimits(), {}};
};

TEST_F(QuotaAggregatorTest, SearchesAllShardsOnlyForAMissingPartition) {
  EXPECT_THAT(RunRound(), ElementsAre(1, 2));
  std::swap(replies_[2], replies_[4]);
  EXPECT_THAT(RunRound(), ElementsAre(1, 2));
  EXPECT_FALSE(aggregator_.is_exact());
  EXPECT_THAT(RunRound(), ElementsAre(1));
  EXPECT_THAT(RunRound(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(RunRound(), ElementsAre(1, 4));
  EXPECT_TRUE(aggregator_.IsSettledSince(aggregator_.round()));
  EXPECT_EQ(aggregator_.usage().entry_count, 80);
}

TEST_F(QuotaAggregatorTest, MissingPartitionEndsNoRestrictionAndIsSearchedRarely) {
  PlaceFragment(2, kUpperHalf, 60);
  RunRound();
  replies_.erase(2);
  int search_count = 0;
  for (int round = 0; round < 100; ++round) search_count += RunRound().size() > 1 ? 1 : 0;
  EXPECT_TRUE(aggregator_.restriction().refuses_entries());
  EXPECT_LT(search_count, 12);
}

TEST_F(QuotaAggregatorTest, PartitionInTwoRepliesCausesNoRestriction) {
  PlaceFragment(1, {}, 80);
  RunRound();
  EXPECT_EQ(aggregator_.usage().entry_count, 120);
  EXPECT_FALSE(aggregator_.restriction().refuses_entries());
}

// The shard's usage may have changed right after its last reply with a partition.
TEST_F(QuotaAggregatorTest, SumIsNotVerifiedAfterAShardHasLostItsLastPartition) {
  for (const bool answers : {true, false}) {
    PlaceFragment(1, kLowerHalf, 40);
    PlaceFragment(2, kUpperHalf, 40);
    for (int round = 0; round < 5; ++round) RunRound();
    ASSERT_TRUE(aggregator_.is_exact());
    PlaceFragment(1, {}, 30);
    replies_[2].Clear();
    for (const ShardId shard : aggregator_.StartRound(/*shard_count=*/4, now_))
      aggregator_.FinishPoll(shard, shard != 2 || answers ? &replies_[shard] : nullptr);
    aggregator_.SumReplies(now_);
    EXPECT_FALSE(aggregator_.is_exact());
    RunRound();
    EXPECT_TRUE(aggregator_.is_exact());
    EXPECT_EQ(aggregator_.usage().entry_count, 30);
  }
}

// Its first poll of the silent shard has not failed yet.
TEST_F(QuotaAggregatorTest, NextLeaderDoesNotConfirmARestrictionFromSavedReplies) {
  PlaceFragment(1, {}, 80);
  RunRound();
  pb::QuotaRestriction restriction;
  restriction.set_refuses_entries(true);
  restriction.set_is_unconfirmed(true);
  QuotaAggregator successor(kDirectoryId, 1, MakeLimits(), restriction);
  successor.RestoreUsages(aggregator_.SaveUsages());
  ASSERT_THAT(successor.StartRound(/*shard_count=*/4, now_), ElementsAre(1, 2));
  successor.FinishPoll(1, &replies_[1]);
  successor.SumReplies(now_);
  EXPECT_TRUE(successor.restriction().is_unconfirmed());
}

}  // namespace
}  // namespace ridgeway
