#include "admin/nested_migration.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// Runs the steps of `admin migrate /data`, which has two levels of nested partitions.
class NestedMigrationTest : public testing::Test {
 protected:
  static constexpr ShardId kDestination = 6;

  NestedMigrationTest() {
    test_.MkdirOnShard("/data", kDestination);
    test_.MkdirOnShard("/data/outer", 3);
    test_.MkdirOnShard("/data/outer/inner", 4);
  }

  // Calls `before_migration` before it sends each migration request.
  Status MigrateData(absl::FunctionRef<void()> before_migration, Duration timeout = 10min) {
    const auto send_request = [&](const pb::ControlRequest& request) {
      if (request.has_migrate()) before_migration();
      return test_.cluster().Control(request);
    };
    return MigrateNestedPartitions(send_request, "/data", kDestination, timeout).status();
  }

  Status MigrateDataDuringRename(const std::string& source, const std::string& destination,
                                 Duration timeout = 10min) {
    bool is_renamed = false;
    const auto rename_once = [&] {
      if (!std::exchange(is_renamed, true)) RenameDirectory(source, destination);
    };
    return MigrateData(rename_once, timeout);
  }

  void RenameDirectory(const std::string& source, const std::string& destination) {
    ASSERT_EQ(test_.Wait(test_.StartRename(source, destination)), ErrorCode::kOk);
  }

  size_t CountMigratedPartitions() {
    return test_.FindLeaderState(kDestination)->name_space.partitions().FindBelow("/data").size();
  }

  Scenario test_;
};

TEST_F(NestedMigrationTest, MovesAPartitionThatIsRenamedAfterItsListing) {
  EXPECT_EQ(MigrateDataDuringRename("/data/outer", "/data/renamed").message(), "");
  EXPECT_EQ(CountMigratedPartitions(), 3);
}

TEST_F(NestedMigrationTest, MovesAPartitionThatIsRenamedIntoAListedOne) {
  EXPECT_EQ(MigrateDataDuringRename("/data/outer/inner", "/data/inner").message(), "");
  EXPECT_EQ(CountMigratedPartitions(), 3);
}

TEST_F(NestedMigrationTest, MovesAllLevelsAlthoughRenamesHideEach) {
  std::string path = "/data/outer/inner";
  for (const ShardId shard : {3, 4, 3}) test_.MkdirOnShard(path += "/deeper", shard);
  std::string outer_path = "/data/outer";
  int request_count = 0;
  const auto rename_alternately = [&] {
    if (++request_count % 2 == 0) return;
    const std::string source = std::exchange(outer_path, fmt::format("/data/{}", request_count));
    RenameDirectory(source, outer_path);
  };
  EXPECT_EQ(MigrateData(rename_alternately).message(), "");
  for (const ShardId shard : {3, 4}) {
    EXPECT_TRUE(test_.FindLeaderState(shard)->name_space.partitions().FindBelow("/data").empty());
  }
}

// Expected failure: a migration request names its directory by path.
TEST_F(NestedMigrationTest, MovesAPartitionThatIsRenamedAfterEachListing) {
  std::string path = "/data/outer";
  int request_count = 0;
  const auto rename_directory = [&] {
    const std::string source = std::exchange(path, fmt::format("/data/{}", ++request_count));
    RenameDirectory(source, path);
  };
  const Status status = MigrateData(rename_directory, 200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status.message(), ""), "kept changing");
}

TEST_F(NestedMigrationTest, FailsIfTheRootIsRenamed) {
  EXPECT_EQ(MigrateDataDuringRename("/data", "/renamed").code(), ErrorCode::kNotFound);
}

TEST_F(NestedMigrationTest, SucceedsIfTheRootIsMigratedConcurrently) {
  bool is_moved = false;
  const auto move_root_once = [&] {
    if (std::exchange(is_moved, true)) return;
    ASSERT_EQ(test_.Wait(test_.StartMigrate("/data", 2)), ErrorCode::kOk);
  };
  EXPECT_EQ(MigrateData(move_root_once).message(), "");
  EXPECT_EQ(CountMigratedPartitions(), 3);
}

TEST_F(NestedMigrationTest, FailsIfRenamesOutlastTheTimeout) {
  EXPECT_EQ(MigrateDataDuringRename("/data/outer", "/data/renamed", 0s).code(),
            ErrorCode::kUnavailable);
}

TEST_F(NestedMigrationTest, EndsWhilePartitionsKeepArriving) {
  constexpr int kMaxArrivalCount = 50;
  int arrival_count = 0;
  const auto add_partition = [&] {
    if (arrival_count == kMaxArrivalCount) return;
    test_.MkdirOnShard("/staged", 2);
    RenameDirectory("/staged", fmt::format("/data/{}", ++arrival_count));
  };
  EXPECT_EQ(MigrateData(add_partition).message(), "");
  EXPECT_LT(arrival_count, kMaxArrivalCount);
}

TEST_F(NestedMigrationTest, MovesFragmentsWithALongPathWhileAnotherShardIsSilent) {
  std::string parent_path = "/data";
  std::string nested_path = "/data/outer/inner";
  for (int level = 0; level < 10; ++level) {
    for (std::string* path : {&parent_path, &nested_path})
      test_.Mkdir(*path += "/" + std::string(kMaxNameBytes, 'c'));
  }
  test_.Split(nested_path, 2);
  RenameDirectory("/data/outer", parent_path + "/outer");
  test_.BlockCallsTo(2);
  EXPECT_EQ(MigrateData([] {}).message(), "");
  test_.UnblockCalls();
  EXPECT_EQ(CountMigratedPartitions(), 5);
}

}  // namespace
}  // namespace ridgeway::simulation
