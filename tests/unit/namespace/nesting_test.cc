#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "namespace/operations/write_executor.h"
#include "namespace/repartition.h"

namespace ridgeway {
namespace {

class NestingTest : public testing::Test {
 protected:
  void Mkdir(std::string_view path) {
    executor_.Execute({.operation = Operation::kMkdir, .path = path}, {});
  }

  ErrorCode Rename(std::string_view source, std::string_view destination, bool is_legacy = false) {
    const Request request{
        .operation = Operation::kRename, .path = source, .destination = destination};
    return executor_.Execute(request, {.is_legacy = is_legacy}).result.error;
  }

  // Creates `path` and `depth` nested directories below it. Returns the deepest.
  std::string CreateChain(std::string path, size_t depth) {
    Mkdir(path);
    for (; depth > 0; --depth) Mkdir(path.append("/").append(200, 'c'));
    return path;
  }

  size_t MeasureLongestPath(DirectoryKey directory = kRootId) const {
    size_t path_bytes = 0;
    space_.tree().Scan(
        {directory}, kMaxNameHash, [&](const EntryKey& key, const StoredEntry& entry) {
          path_bytes =
              std::max(path_bytes, 1 + key.name.size() + MeasureLongestPath(entry.children_key));
          return true;
        });
    return path_bytes;
  }

  Namespace space_{kFirstShard, 7};
  WriteExecutor executor_{space_};
};

TEST_F(NestingTest, RotationsBesideManyPublishedDirectoriesDoNotBarARename) {
  Mkdir("/project");
  for (int index = 0; index < 2000; ++index) {
    Mkdir("/staging");
    ASSERT_EQ(Rename("/staging", CreateChain(fmt::format("/project/{}", index), 0) + "/current"),
              ErrorCode::kOk);
  }
  for (int round = 0; round < 2000; ++round) {
    Mkdir("/project/0/next");
    ASSERT_EQ(Rename("/project/0/current", "/project/0/next/previous-checkpoint"), ErrorCode::kOk);
    ASSERT_EQ(Rename("/project/0/next", "/project/0/current"), ErrorCode::kOk);
    executor_.Execute({.operation = Operation::kRemoveTree,
                       .path = "/project/0/current/previous-checkpoint/previous-checkpoint"},
                      {});
  }
  EXPECT_EQ(Rename("/project", "/" + std::string(100, 'a')), ErrorCode::kOk);
}

TEST_F(NestingTest, RandomRenamesAreRefusedOnlyNearTheLimitAndNeverPassIt) {
  std::mt19937 random(1);
  size_t refusal_count = 0;
  for (int step = 0; step < 600; ++step) {
    const size_t index = random() % 4;
    const std::string source = CreateChain(fmt::format("/{}", index), 0);
    const std::string root = fmt::format("/{}", (index + 1 + random() % 3) % 4);
    const std::string destination = fmt::format("{}/{}", CreateChain(root, random() % 20), step);
    EntrySlot slot;
    space_.FindEntry(source, slot);
    const size_t path_bytes = destination.size() + MeasureLongestPath(slot.entry.children_key);
    const ErrorCode result = Rename(source, destination);
    ASSERT_LE(MeasureLongestPath(), kMaxRenamedPathBytes);
    if (result == ErrorCode::kOk) continue;
    ASSERT_EQ(result, ErrorCode::kNameTooLong);
    ASSERT_GT(path_bytes, kMaxRenamedPathBytes - kMaxPathBytes);
    ++refusal_count;
    executor_.Execute({.operation = Operation::kRemoveTree, .path = source}, {});
  }
  EXPECT_GT(refusal_count, 5);
}

TEST_F(NestingTest, DirectoriesThatAlternateAsTheParentAreNeverRefused) {
  const std::string below_first = CreateChain("/first", 15) + "/second";
  const std::string below_second = CreateChain("/second", 15) + "/first";
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(Rename("/first", below_second), ErrorCode::kOk);
    ASSERT_EQ(Rename(below_second, "/first"), ErrorCode::kOk);
    ASSERT_EQ(Rename("/second", below_first), ErrorCode::kOk);
    ASSERT_EQ(Rename(below_first, "/second"), ErrorCode::kOk);
  }
}

TEST_F(NestingTest, NestingInsideFragmentsCountsAfterTheirMerge) {
  Mkdir("/parent");
  const std::string destination = CreateChain("/parent/split", 15) + "/moved";
  EntrySlot slot;
  space_.FindEntry("/parent/split", slot);
  CutPartition(space_, DelegateDirectory(space_, slot), 1);
  ASSERT_EQ(Rename(CreateChain("/moved", 0), destination), ErrorCode::kOk);
  const auto fragments = space_.partitions().FindBelow(slot.path);
  MergeIntoParent(space_, JoinFragments(space_, *fragments[0], *fragments[1]), slot);
  for (const std::string_view path : {"/parent", "/parent/split"}) {
    space_.FindEntry(path, slot);
    EXPECT_EQ(slot.entry.nesting_bytes, destination.size() - path.size());
  }
}

TEST_F(NestingTest, LegacyRenamesReplayWithoutALimitOrARecord) {
  Mkdir("/0");
  for (int index = 0; index < 20; ++index) {
    const std::string parent = CreateChain(fmt::format("/{}", index + 1), 15);
    ASSERT_EQ(Rename(fmt::format("/{}", index), parent + "/next", /*is_legacy=*/true),
              ErrorCode::kOk);
  }
  EXPECT_GT(MeasureLongestPath(), kMaxRenamedPathBytes);
  EXPECT_EQ(space_.partitions().FindByKey({"/"})->nesting_bytes, 0);
}

}  // namespace
}  // namespace ridgeway
