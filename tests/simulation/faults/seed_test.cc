#include <gtest/gtest.h>

#include "base/coverage.h"
#include "simulation/faults/seed_run.h"

namespace ridgeway::simulation {
namespace {

constexpr uint64_t kSeedsPerTest = 50;

// Several tests, so that they run in parallel.
class SeedRangeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SeedRangeTest, KeepsEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(RunSeed(seed).failure, "") << "ridgeway-simulate --seeds 1 --first-seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, SeedRangeTest,
                         testing::Range<uint64_t>(1, 16 * kSeedsPerTest, kSeedsPerTest));

TEST(SeedTest, OneSeedGivesOneRun) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(RunSeed(seed).trace_hash, RunSeed(seed).trace_hash) << "seed " << seed;
  }
}

TEST(SeedTest, ReachesEveryMarkedBranchOfTransactionsAndMigration) {
  const auto find_unreached_mark = [] {
    for (const auto& [name, count] : GetCoverageCounts()) {
      if (count == 0 && (name.starts_with("shard.") || name.starts_with("namespace.") ||
                         name == "relay.deduplicated" || name == "relay.redirected"))
        return name;
    }
    return std::string();
  };
  for (uint64_t seed = 1; seed <= 500 && !find_unreached_mark().empty(); ++seed) RunSeed(seed);
  EXPECT_EQ(find_unreached_mark(), "");
}

}  // namespace
}  // namespace ridgeway::simulation
