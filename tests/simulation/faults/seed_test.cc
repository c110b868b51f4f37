#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <thread>
#include <vector>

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

// The branches on which an answer or the replicated state depends.
bool IsRequiredMark(std::string_view name) {
  constexpr auto kPrefixes = std::to_array<std::string_view>(
      {"shard.", "namespace.", "garbage.", "call.resent_after_loss",
       "migration.large_directory_split", "raft.append_arrived_early", "raft.entries_from_follower",
       "raft.log_confirmed_without_leader", "raft.log_replayed_from_disk",
       "raft.state_dropped_for_snapshot", "relay.deduplicated", "relay.redirected"});
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

TEST(SeedTest, ReachesEveryMarkedBranchOfTransactionsAndMigration) {
  const auto find_unreached_mark = [] {
    for (const auto& [name, count] : GetCoverageCounts()) {
      if (count == 0 && IsRequiredMark(name)) return name;
    }
    return std::string();
  };
  // The random faults fill one disk briefly, so few seeds exhaust the log space of a majority.
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    EXPECT_EQ(RunSeed(seed, /*fills_all_disks=*/true).failure, "") << "seed " << seed;
  }
  constexpr uint64_t kThreadCount = 4;
  for (uint64_t seed = 1; seed <= 500 && !find_unreached_mark().empty();) {
    std::vector<std::jthread> threads;
    while (threads.size() < kThreadCount) threads.emplace_back([seed = seed++] { RunSeed(seed); });
  }
  EXPECT_EQ(find_unreached_mark(), "");
}

}  // namespace
}  // namespace ridgeway::simulation
