#include "shard/load/fragment_planner.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

pb::HotDirectoryHints MakeHints(ShardId shard_count, double spare_writes_per_second) {
  pb::HotDirectoryHints hints;
  for (ShardId shard = 1; shard <= shard_count; ++shard) hints.add_destinations(shard);
  hints.set_spare_writes_per_second(spare_writes_per_second);
  return hints;
}

FragmentPlan PlanFirstSplit(std::optional<double> rate, const pb::HotDirectoryHints& hints) {
  return PlanFragments({{HashRange()}, {1}, rate}, hints);
}

TEST(FragmentPlannerTest, CountFollowsTheRateAndTheSpareCapacity) {
  EXPECT_EQ(PlanFirstSplit(9000, MakeHints(100, 40'000)).fragments.size(), 4);
  EXPECT_EQ(PlanFirstSplit(36'000, MakeHints(100, 16'000)).fragments.size(), 18);
  EXPECT_EQ(PlanFirstSplit(75'000, MakeHints(100, 16'000)).fragments.size(), 32);
  EXPECT_EQ(PlanFirstSplit(75'000, MakeHints(3, 40'000)).fragments.size(), 2);
  EXPECT_EQ(PlanFirstSplit(75'000, MakeHints(1, 40'000)).fragments.size(), 0);
  EXPECT_EQ(PlanFirstSplit(75'000, MakeHints(0, 0)).fragments.size(), 0);
}

TEST(FragmentPlannerTest, BurstWithAnUnknownRateGetsTheMaximumCount) {
  EXPECT_EQ(PlanFirstSplit(std::nullopt, MakeHints(100, 40'000)).fragments.size(), 32);
}

TEST(FragmentPlannerTest, SourceKeepsNoFragmentIfItHasFourDestinations) {
  for (const ShardId shard_count : {5, 16}) {
    FragmentMap layout;
    for (const Fragment& fragment :
         PlanFirstSplit(std::nullopt, MakeHints(shard_count, 40'000)).fragments) {
      layout.Assign(fragment);
    }
    EXPECT_EQ(layout.fragments().size(), shard_count - 1);
    EXPECT_TRUE(layout.CoversAllHashes());
  }
}

TEST(FragmentPlannerTest, NoFragmentSplitsAgainUnlessAllCan) {
  const pb::HotDirectoryHints hints = MakeHints(5, 40'000);
  for (const Fragment& fragment : PlanFirstSplit(std::nullopt, hints).fragments) {
    EXPECT_TRUE(PlanFragments({{fragment.range}, {2, 3, 4, 5}, 20'000}, hints).fragments.empty());
  }
}

TEST(FragmentPlannerTest, FragmentsThatSplitAtOnceUseDifferentDestinations) {
  const pb::HotDirectoryHints hints = MakeHints(50, 40'000);
  const FragmentPlan first_plan = PlanFirstSplit(9000, hints);
  std::set<ShardId> owners;
  FragmentMap layout;
  for (const Fragment& fragment : first_plan.fragments) {
    owners.insert(fragment.shard);
    layout.Assign(fragment);
  }
  EXPECT_TRUE(layout.CoversAllHashes());
  std::set<ShardId> new_owners = owners;
  for (const Fragment& source : first_plan.fragments) {
    for (const Fragment& fragment :
         PlanFragments({{source.range}, owners, 100'000}, hints).fragments) {
      EXPECT_GT(fragment.range.first, source.range.first);
      EXPECT_LE(fragment.range.last, source.range.last);
      EXPECT_TRUE(new_owners.insert(fragment.shard).second);
    }
  }
  EXPECT_EQ(new_owners.size(), 50);
}

}  // namespace
}  // namespace ridgeway
