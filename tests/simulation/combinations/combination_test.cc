#include <gtest/gtest.h>

#include "simulation/combinations/combination_run.h"

namespace ridgeway::simulation {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr uint64_t kSeedsPerTest = 1;
#else
constexpr uint64_t kSeedsPerTest = 15;
#endif

// Several tests, so that they run in parallel.
class CombinationRangeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CombinationRangeTest, KeepsEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(RunCombination(seed).failure, "")
        << "ridgeway-simulate-combinations --trace --seeds 1 --first-seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, CombinationRangeTest,
                         testing::Range<uint64_t>(1, 12 * kSeedsPerTest + 1, kSeedsPerTest));

TEST(CombinationTest, OneSeedGivesOneRunWithAllFeatures) {
  const std::vector<std::string> names = ListFeatureNames();
  const CombinationOptions options{.required_features = {names.begin(), names.end()}};
  for (uint64_t seed = 1; seed <= (kSeedsPerTest + 4) / 5; ++seed) {
    EXPECT_EQ(RunCombination(seed, options).trace_hash, RunCombination(seed, options).trace_hash)
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace ridgeway::simulation
