// Other shards send entries to a shard of which one follower has little memory.

#include <fmt/format.h>

#include "base/coverage.h"
#include "simulation/scenarios/large_files.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

class MemoryReservationTest : public testing::Test {
 protected:
  static constexpr ShardId kDestination = 2;
  static constexpr uint64_t kLimitBytes = 2 << 20;

  void SetUp() override {
    std::map<ShardId, std::set<size_t>> node_indexes;
    size_t follower_index = 0;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      node_indexes[replica.state().shard()].insert(index);
      if (replica.state().shard() == kDestination && !group.IsLeader()) follower_index = index;
    });
    const auto source = std::ranges::find_if(
        node_indexes, [&](const auto& entry) { return !entry.second.contains(follower_index); });
    source_ = source->first;
    test_.MkdirOnShard("/source", source_);
    test_.MkdirOnShard("/destination", kDestination);
    small_node_index_ = follower_index;
    test_.cluster().GetMachine(follower_index).Kill();
    test_.cluster().StartNode(follower_index);
    test_.simulator().RunFor(1s);
  }

  // The cluster is quiescent only without the boundaries that renames have kept.
  void TearDown() override {
    EXPECT_LE(GetSmallNodeBytes(), kLimitBytes);
    EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/destination")), kOk);
  }

  uint64_t GetSmallNodeBytes() {
    uint64_t total_bytes = 0;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
      if (index == small_node_index_) total_bytes += replica.state().GetBytes();
    });
    return total_bytes;
  }

  uint64_t MeasurePeakBytesOfRefusedMigration(const pb::BalancerHints& hints) {
    Replica& leader =
        *test_.cluster().FindMember(test_.GetLeaderIndex(source_))->replicas().FindReplica(source_);
    uint64_t peak_bytes = 0;
    Future migration;
    const auto is_migration_done = [&] {
      leader.SetBalancerHints(hints);
      peak_bytes = std::max(peak_bytes, GetSmallNodeBytes());
      return migration != nullptr && migration->has_value();
    };
    test_.simulator().RunUntil(is_migration_done, 50ms);
    migration = test_.StartMigrate("/source", kDestination);
    test_.simulator().RunUntil(is_migration_done, 30s);
    EXPECT_EQ(*migration, kNoSpace);
    return peak_bytes;
  }

  ShardId source_ = 0;
  size_t small_node_index_ = SIZE_MAX;
  Scenario test_{1, [this](size_t index, NodeOptions& options) {
                   options.memory_limit_bytes = kLimitBytes;
                   if (index == small_node_index_) return;
                   // The other nodes accept all writes, and are too full for the controller to move
                   // a replica there.
                   options.memory_limit_bytes = uint64_t{100} << 30;
                   options.measure_usage = [] { return ProcessUsage{uint64_t{84} << 30}; };
                 }};
};

TEST_F(MemoryReservationTest, SmallDirectoriesKeepTheirBoundariesOnceTheFollowerIsFull) {
  for (int index = 0; index < 120; ++index) {
    test_.Mkdir("/source/new");
    CreateLargeFiles(test_, "/source/new", 4);
    ASSERT_EQ(test_.Wait(test_.StartRename("/source/new", fmt::format("/destination/{}", index))),
              kOk);
    test_.simulator().RunFor(100ms);
  }
  EXPECT_GT(GetSmallNodeBytes(), kLimitBytes * 8 / 10);
  EXPECT_EQ(test_.Walk("/destination/119").size(), 4);
}

TEST_F(MemoryReservationTest, FileRenamesOutlastCreatesAndThenFailWithNoSpace) {
  ErrorCode code = kOk;
  int refused_create_count = 0;
  for (int index = 0; index < 1000 && code == kOk; ++index) {
    refused_create_count +=
        test_.Wait(test_.StartCreate(fmt::format("/destination/new-{}", index))) == kNoSpace;
    CreateLargeFile(test_, "/source/file");
    code = test_.Wait(test_.StartRename("/source/file", fmt::format("/destination/{}", index)));
    test_.simulator().RunFor(100ms);
  }
  EXPECT_EQ(code, kNoSpace);
  EXPECT_GT(refused_create_count, 1);
  EXPECT_EQ(test_.Lookup("/source/file"), kOk);
}

TEST_F(MemoryReservationTest, MigrationOfUnknownSizeEndsWhenTheFollowerIsFull) {
  CreateLargeFiles(test_, "/source", 400);
  EXPECT_LE(MeasurePeakBytesOfRefusedMigration({}), kLimitBytes);
}

TEST_F(MemoryReservationTest, MigrationOfKnownSizeIsRefusedBeforeItsCopy) {
  CreateLargeFiles(test_, "/source", 400);
  pb::BalancerHints hints;  // With these, the leader measures its partitions.
  hints.set_max_partition_entry_count(1'000'000);
  EXPECT_LT(MeasurePeakBytesOfRefusedMigration(hints), 10'000);
}

// /a migrates from shard 1 over a slow link, while it gets large files.
class MigrationBudgetTest : public testing::Test {
 protected:
  Future StartMigration(size_t file_count) {
    test_.Mkdir("/a/new");
    CreateLargeFiles(test_, "/a", file_count);
    test_.simulator().GetNetwork().GetConditions().bulk_byte_time = 5us;
    ShardId destination = 2;
    ClusterMember& leader = *test_.cluster().FindMember(test_.GetLeaderIndex(kFirstShard));
    while (leader.replicas().FindReplica(destination) != nullptr) ++destination;
    return test_.StartMigrate("/a", destination);
  }

  void FillSourceNode() { full_node_index_ = test_.GetLeaderIndex(kFirstShard); }

  ErrorCode FinishMigration(const Future& migration) {
    test_.simulator().GetNetwork().GetConditions().bulk_byte_time = {};
    return test_.Wait(migration);
  }

  uint64_t CountMarks(const std::string& name) {
    return GetCoverageCounts()[name] - initial_counts_[name];
  }

  decltype(GetCoverageCounts()) initial_counts_ = GetCoverageCounts();
  std::optional<size_t> full_node_index_;
  Scenario test_{1, [this](size_t index, NodeOptions& options) {
                   options.memory_limit_bytes = 10 << 20;
                   options.measure_usage = [this, index] {
                     return ProcessUsage{index == full_node_index_ ? 8U << 20 : 1U << 20};
                   };
                 }};
};

TEST_F(MigrationBudgetTest, QueuedEffectsStayWithinTheSourcesBudget) {
  FillSourceNode();
  const Future migration = StartMigration(/*file_count=*/60);
  CreateLargeFiles(test_, "/a/new", 200);
  EXPECT_GT(CountMarks("migration.throttles_writes"), 0);
  EXPECT_EQ(FinishMigration(migration), kOk);
  EXPECT_EQ(CountMarks("migration.effects_exceed_memory"), 0);
}

TEST_F(MigrationBudgetTest, AttemptIsAbortedIfTheBudgetFallsBelowItsQueuedEffects) {
  const Future migration = StartMigration(/*file_count=*/400);
  CreateLargeFiles(test_, "/a/new", 200);
  FillSourceNode();
  test_.simulator().RunFor(1s);
  EXPECT_GT(CountMarks("migration.effects_exceed_memory"), 0);
  EXPECT_EQ(FinishMigration(migration), kOk);
}

}  // namespace
}  // namespace ridgeway::simulation
