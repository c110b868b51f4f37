#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

// Renames of directories that do not fit in a prepare must not use up partitions.
namespace ridgeway::simulation {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

// Five such files fill a chunk of a stream.
constexpr size_t kLocationCount = 1024;
constexpr size_t kMaxStreamedFileCount = 315;
constexpr size_t kOversizedFileCount = 330;

bool HasStagedStream(const ShardState& state) {
  return std::ranges::any_of(state.intents.intents(), [](const auto& item) {
    return item.second.destination().staged().chunk_count() > 0;
  });
}

bool IsImporting(const ShardState& state) { return state.intents.import() != nullptr; }

// Shard 2 owns /staging, and shard 3 owns /out.
class PublishScenarioTest : public testing::Test {
 protected:
  PublishScenarioTest() {
    test_.MkdirOnShard("/staging", 2);
    test_.MkdirOnShard("/out", 3);
    test_.WaitUntilQuiescent();
  }

  void FillDirectory(const std::string& path, size_t file_count) {
    test_.Mkdir(path);
    test_.CreateFiles(path, file_count, kLocationCount);
  }

  ErrorCode Rename(const std::string& source, const std::string& destination) {
    return test_.Wait(test_.StartRename(source, destination));
  }

  const ShardState& GetState(ShardId shard) {
    test_.GetLeaderIndex(shard);
    return *test_.FindLeaderState(shard);
  }

  size_t CountSettledPartitions() {
    test_.WaitUntilQuiescent();
    size_t count = 0;
    for (ShardId shard = 1; shard <= Scenario::kShardCount; ++shard) {
      count += GetState(shard).name_space.partitions().size();
    }
    return count;
  }

  // Makes `path` a boundary with `fragment_count` fragments, which all stay on shard 2.
  void SplitLocally(const std::string& path, uint32_t fragment_count) {
    test_.Mkdir(path);
    pb::ShardRequest request;
    pb::SplitRequest& split = *request.mutable_admin()->mutable_split();
    split.set_path(path);
    for (NameHash hash = 1; hash < fragment_count; ++hash) split.add_cut_hashes(hash);
    const size_t expected_count = GetState(2).name_space.partitions().size() + fragment_count;
    ClusterMember& node = *test_.cluster().FindMember(test_.GetLeaderIndex(2));
    test_.GetLeaderMachine(2).GetProcess()->GetLoop().StartTimer({}, [&] {
      node.caller().Call(2, request.SerializeAsString(), PeerPriority::kUrgent, 1s,
                         [](const auto&) {});
    });
    test_.WaitForState(2, [&](const ShardState& state) {
      return state.name_space.partitions().size() == expected_count;
    });
  }

  Scenario test_;
};

TEST_F(PublishScenarioTest, PermanentBoundariesLeaveRoomForABurst) {
  SplitLocally("/staging/split", 1100);
  for (int index = 0; index < 12; ++index)
    FillDirectory(fmt::format("/staging/{}", index), kMaxStreamedFileCount);
  std::vector<Future> renames(12);
  for (size_t index = 0; index < renames.size(); ++index) {
    renames[index] =
        test_.StartRename(fmt::format("/staging/{}", index), fmt::format("/out/{}", index));
  }
  const ShardState& source = GetState(2);
  EXPECT_TRUE(
      test_.simulator().RunUntil([&] { return source.name_space.partitions().size() > 1101; }, 1s));
  for (const Future& rename : renames) EXPECT_EQ(test_.Wait(rename), kOk);
}

TEST_F(PublishScenarioTest, ShardAtItsPartitionLimitRefusesARestoreAndAcceptsAMerge) {
  SplitLocally("/staging/removed", 100);
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/staging/removed")), kOk);
  SplitLocally("/staging/large", kMaxPartitionsPerShard - 101);
  SplitLocally("/staging/small", 100);
  const std::string id = test_.ListTrash().at(0).id;
  EXPECT_EQ(test_.Wait(test_.StartRestore(id)), kNoSpace);
  test_.Merge("/staging/small");
  EXPECT_EQ(test_.Wait(test_.StartRestore(id)), kOk);
}

TEST_F(PublishScenarioTest, RenameThatMakesABoundaryDoesNotCancelTheMigrationOfItsParent) {
  FillDirectory("/staging/kept", 2000);
  FillDirectory("/staging/d", kOversizedFileCount);
  const Future migration = test_.StartMigrate("/staging", 4);
  test_.WaitForState(4, IsImporting);
  EXPECT_EQ(Rename("/staging/d", "/out/d"), kOk);
  EXPECT_FALSE(migration->has_value());
  EXPECT_EQ(test_.Wait(migration), kOk);
  EXPECT_EQ(GetState(2).counters.aborted_migrations(), 0);
  EXPECT_EQ(test_.Walk("/out/d").size(), kOversizedFileCount);
  EXPECT_EQ(test_.Walk("/staging").size(), 2001);
}

TEST_F(PublishScenarioTest, StreamedDirectoryChangesNoRoute) {
  for (const std::string path : {"/staging/d", "/staging/d/a", "/staging/d/a/b", "/staging/d/c"}) {
    test_.Mkdir(path);
    test_.CreateFiles(path, 300);
  }
  test_.Mkdir("/out/d");
  const uint64_t route_version = GetState(2).name_space.version_clock();
  EXPECT_EQ(Rename("/staging/d", "/out/d"), kExists);
  EXPECT_EQ(test_.Wait(test_.StartRename("/staging/d", "/out/d", /*replace=*/true)), kOk);
  EXPECT_EQ(GetState(2).name_space.version_clock(), route_version);
  EXPECT_EQ(test_.Walk("/out/d").size(), 1203);
  EXPECT_EQ(test_.Lookup("/out/d/a/b/file-299"), kOk);
  test_.WaitUntilQuiescent();
  EXPECT_EQ(GetState(2).name_space.tree().entry_count(), 0);
}

TEST_F(PublishScenarioTest, InterruptedStreamLeavesNoEntryBehind) {
  FillDirectory("/staging/d", kMaxStreamedFileCount);
  const Future rename = test_.StartRename("/staging/d", "/out/d");
  test_.WaitForState(3, HasStagedStream);
  test_.GetLeaderMachine(2).LosePower();
  EXPECT_EQ(test_.Wait(rename), kOk);
  test_.WaitUntilQuiescent();
  EXPECT_GT(GetState(2).counters.aborted_transactions(), 0);
  EXPECT_EQ(GetState(3).name_space.tree().entry_count(), 1 + kMaxStreamedFileCount);
}

TEST_F(PublishScenarioTest, MigrationOfTheDestinationTakesAStreamedDirectoryAlong) {
  FillDirectory("/staging/d", kMaxStreamedFileCount);
  const Future rename = test_.StartRename("/staging/d", "/out/d");
  test_.WaitForState(3, HasStagedStream);
  const Future migration = test_.StartMigrate("/out", 4);
  test_.WaitForState(4, IsImporting);
  ASSERT_TRUE(HasStagedStream(GetState(3)));
  EXPECT_EQ(test_.Wait(rename), kOk);
  EXPECT_EQ(test_.Wait(migration), kOk);
  EXPECT_EQ(GetState(3).counters.aborted_migrations(), 0);
  EXPECT_EQ(test_.Walk("/out/d").size(), kMaxStreamedFileCount);
}

TEST_F(PublishScenarioTest, BurstBeyondTheStreamLimitIsNotRefused) {
  constexpr size_t kDirectoryCount = 7;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    FillDirectory(fmt::format("/staging/{}", index), kMaxStreamedFileCount);
  }
  std::vector<Future> renames(kDirectoryCount);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    renames[index] =
        test_.StartRename(fmt::format("/staging/{}", index), fmt::format("/out/{}", index));
  }
  for (const Future& rename : renames) EXPECT_EQ(test_.Wait(rename), kOk);
  EXPECT_EQ(CountSettledPartitions(), 3);
  EXPECT_EQ(GetState(2).counters.aborted_transactions(), 0);
  EXPECT_GT(GetState(3).counters.merges(), 0);
  EXPECT_EQ(test_.Walk("/out").size(), kDirectoryCount * (1 + kMaxStreamedFileCount));
}

TEST_F(PublishScenarioTest, BoundariesMergeIntoFragmentsWithoutTheController) {
  test_.Split("/out", Scenario::kShardCount);
  const size_t partition_count = CountSettledPartitions();
  test_.BlockCallsTo(kControllerGroup);
  for (const std::string name : {"a", "b", "c", "d"}) {
    FillDirectory("/staging/" + name, kOversizedFileCount);
    EXPECT_EQ(Rename("/staging/" + name, "/out/" + name), kOk);
  }
  EXPECT_EQ(CountSettledPartitions(), partition_count);
  EXPECT_THAT(GetState(2).fences.fences(), ElementsAre());
  EXPECT_EQ(test_.Walk("/out").size(), 4 * (1 + kOversizedFileCount));
}

TEST_F(PublishScenarioTest, DirectoryIsRenamedAgainOrRemovedDuringItsMerge) {
  FillDirectory("/staging/d", kOversizedFileCount);
  EXPECT_EQ(Rename("/staging/d", "/out/d"), kOk);
  test_.WaitForState(3, IsImporting);
  EXPECT_EQ(Rename("/out/d", "/d"), kOk);
  EXPECT_EQ(CountSettledPartitions(), 3);
  EXPECT_EQ(test_.Walk("/d").size(), kOversizedFileCount);

  EXPECT_EQ(Rename("/d", "/out/d"), kOk);
  test_.WaitForState(3, IsImporting);
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/out/d")), kOk);
  EXPECT_EQ(CountSettledPartitions(), 3);
  EXPECT_EQ(GetState(3).name_space.tree().entry_count(), 0);
}

TEST_F(PublishScenarioTest, OperatorMakesTheBoundaryOfARenamePermanent) {
  FillDirectory("/staging/d", kOversizedFileCount);
  EXPECT_EQ(Rename("/staging/d", "/out/d"), kOk);
  test_.WaitForState(3, IsImporting);
  EXPECT_EQ(test_.Wait(test_.StartMigrate("/out/d", 2)), kOk);
  EXPECT_EQ(CountSettledPartitions(), 4);
  EXPECT_EQ(Rename("/out/d", "/d"), kOk);
  EXPECT_EQ(CountSettledPartitions(), 4);
  EXPECT_EQ(GetState(2).name_space.partitions().FindBelow("/d").size(), 1);
}

// Each directory around the operator's boundary becomes a boundary, also if its rename fails.
TEST_F(PublishScenarioTest, BoundariesAboveAPermanentOneAreRemoved) {
  test_.MkdirOnShard("/staging/0", 4);
  for (int index = 0; index < 20; ++index) {
    test_.Mkdir("/out/parent");
    EXPECT_EQ(Rename(fmt::format("/staging/{}", index), "/out/parent/child"), kOk);
    EXPECT_EQ(Rename("/out/parent", "/missing/name"), kNotFound);
    EXPECT_EQ(Rename("/out/parent", fmt::format("/staging/{}", index + 1)), kOk);
  }
  EXPECT_EQ(CountSettledPartitions(), 4);
  EXPECT_EQ(GetState(4).name_space.partitions().size(), 1);
  EXPECT_EQ(test_.Walk("/staging").size(), 21);
}

TEST_F(PublishScenarioTest, RenamesAtThePartitionLimitAreServedInOrder) {
  constexpr size_t kDirectoryCount = 3 * kReservedPartitionCount;
  constexpr ptrdiff_t kConcurrency = 64;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    SplitLocally(fmt::format("/staging/{}/child", index), 1);
  }
  SplitLocally("/staging/filler",
               kMaxPartitionsPerShard - GetState(2).name_space.partitions().size());
  test_.ReplaceClient(/*timeout=*/3s);
  std::vector<Future> renames;
  const auto has_free_writer = [&] {
    return std::ranges::count_if(renames, [](const Future& rename) { return !*rename; }) <
           kConcurrency;
  };
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    while (!has_free_writer()) test_.simulator().RunFor(1ms);
    renames.push_back(
        test_.StartRename(fmt::format("/staging/{}", index), fmt::format("/out/{}", index)));
  }
  for (const Future& rename : renames) EXPECT_EQ(test_.Wait(rename), kOk);
  EXPECT_GT(GetState(2).counters.aborted_transactions(), 0);
  EXPECT_EQ(CountSettledPartitions(), 2 + kMaxPartitionsPerShard);
}

}  // namespace
}  // namespace ridgeway::simulation
