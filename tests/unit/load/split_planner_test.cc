#include "shard/load/split_planner.h"

#include <gmock/gmock.h>

#include "shard/load/partition_walk.h"

namespace ridgeway {
namespace {

using testing::Each;
using testing::FloatNear;
using testing::Property;

void AddSamples(const std::string& directory, int count, std::vector<WeightedKey>& samples) {
  for (int index = 0; index < count; ++index) {
    samples.push_back({directory, HashName(0, std::to_string(index))});
  }
}

TEST(SplitPlannerTest, CutsOfOneDirectoryTileThePartitionsRange) {
  std::vector<WeightedKey> samples;
  for (NameHash hash = 1000; hash < 1400; ++hash) samples.push_back({"/a", hash});
  const auto pieces = PlanSplit({.prefix = "/a", .range = {500, 9000}, .piece_count = 4}, samples);
  ASSERT_EQ(pieces.size(), 4);
  NameHash next_hash = 500;
  for (const pb::SplitPiece& piece : pieces) {
    EXPECT_EQ(piece.first_hash(), next_hash);
    EXPECT_EQ(piece.share(), 0.25);
    next_hash = piece.last_hash() + 1;
  }
  EXPECT_EQ(next_hash, 9001);
}

TEST(SplitPlannerTest, SmallSubtreesStayInFragmentsOfTheHighDirectory) {
  std::vector<WeightedKey> samples;
  for (int index = 0; index < 100; ++index) AddSamples("/a/" + std::to_string(index), 5, samples);
  const auto pieces = PlanSplit({.prefix = "/a", .piece_count = 5}, samples);
  EXPECT_THAT(pieces, Each(Property(&pb::SplitPiece::path, "/a")));
  EXPECT_THAT(pieces, Each(Property(&pb::SplitPiece::share, FloatNear(0.2, 0.02))));
}

TEST(SplitPlannerTest, HeavySubdirectoryBecomesABoundaryAndItsLightAncestorsDoNot) {
  std::vector<WeightedKey> samples;
  AddSamples("/", 90, samples);
  AddSamples("/a", 10, samples);
  AddSamples("/a/b/c", 300, samples);
  std::vector<std::string> paths;
  for (const pb::SplitPiece& piece : PlanSplit({.prefix = "/", .piece_count = 4}, samples)) {
    paths.push_back(piece.path());
    EXPECT_NEAR(piece.share(), 0.25, 0.01);
  }
  EXPECT_THAT(paths, testing::ElementsAre("/a/b/c", "/a/b/c", "/a/b/c", "/"));
}

TEST(SplitPlannerTest, RefusesWhenOneFileHasMostOfTheWeight) {
  std::vector<WeightedKey> samples = {{"/a/b", 5, 900}};
  AddSamples("/a", 100, samples);
  EXPECT_TRUE(PlanSplit({.prefix = "/a", .piece_count = 4}, samples).empty());
  EXPECT_TRUE(PlanSplit({.prefix = "/a"}, {}).empty());
}

TEST(PartitionWalkTest, CountsUpToTheBoundariesAndSamplesEvenly) {
  EntryTree tree;
  const auto add_files = [&](DirectoryKey directory, int count) {
    for (int index = 0; index < count; ++index) {
      tree.Put({directory, static_cast<NameHash>(index), std::to_string(index)}, {});
    }
  };
  const Entry directory{.id = 9, .type = EntryType::kDirectory};
  tree.Put({1, 0, "inside"}, {directory, 2});
  tree.Put({1, 1, "delegated"}, {directory, 3, true});
  tree.Put({1, 20'000, "other-fragment"}, {directory, 4});
  add_files(1, 2000);
  for (const DirectoryKey key : {2, 3, 4}) add_files(key, 6000);

  const PartitionWalk walk = WalkPartition(tree, {1, {0, 10'000}}, "/p");
  EXPECT_EQ(walk.entry_count, 8002);
  ASSERT_THAT(walk.samples.size(), testing::AllOf(testing::Ge(512), testing::Le(1024)));
  const double inside_count =
      std::ranges::count(walk.samples, "/p/inside", &WeightedKey::directory);
  EXPECT_NEAR(inside_count / walk.samples.size(), 0.75, 0.01);
}

TEST(PartitionWalkTest, DeepEntriesCountForAnAncestorThatASplitCanName) {
  EntryTree tree;
  const std::string name(kMaxNameBytes, 'd');
  for (DirectoryKey key = 1; key <= 100; ++key) {
    tree.Put({key, static_cast<NameHash>(key), name}, {{.type = EntryType::kDirectory}, key + 1});
  }
  const WeightedKey deepest = WalkPartition(tree, {1}, "/").samples.back();
  EXPECT_EQ(deepest.directory.size(), kMaxPathBytes);
  EXPECT_EQ(deepest.hash, 17);
}

}  // namespace
}  // namespace ridgeway
