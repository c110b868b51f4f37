#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cstdio>

#include "unit/balancer/trace_cluster.h"

// Compares the policy with a single threshold, on the same traces and from the same layout.
namespace ridgeway::balancer_test {
namespace {

constexpr size_t kNodeCount = 16;
constexpr double kCpu = 0.4 * kNodeCount;

// Each shard above 1.2 times the mean load sends its hottest partition to the least loaded shard.
std::vector<BalancerAction> PlanWithSingleThreshold(const BalancerInput& input) {
  std::vector<std::pair<double, const pb::ShardLoad*>> shards;
  double mean_cpu = 0;
  for (const auto& [id, entry] : input.reports.nodes()) {
    double cpu = 0;
    for (const pb::PartitionLoad& load : entry.report.loads(0).partitions()) cpu += load.cpu();
    shards.emplace_back(cpu, &entry.report.loads(0));
    mean_cpu += cpu / kNodeCount;
  }
  std::ranges::stable_sort(shards, {}, [](const auto& shard) { return shard.first; });
  std::vector<BalancerAction> actions;
  for (; shards.back().first > 1.2 * mean_cpu; shards.pop_back()) {
    const pb::ShardLoad& source = *shards.back().second;
    const pb::PartitionLoad& hottest =
        *std::ranges::max_element(source.partitions(), {}, &pb::PartitionLoad::cpu);
    const pb::Route& route = input.map.routes()
                                 .at(source.shard())
                                 .routes.at({hottest.directory_id(), hottest.first_hash()});
    MigrateAction migrate{source.shard()};
    migrate.request.set_directory_id(route.directory_id());
    migrate.request.set_first_hash(route.first_hash());
    migrate.request.set_last_hash(route.last_hash());
    migrate.request.set_destination(shards[actions.size()].second->shard());
    actions.push_back({.change = migrate, .reason = "above the threshold"});
  }
  return actions;
}

template <typename Policy>
ReplayResult ReplayOscillation(const Policy& policy, Duration swap_interval, Duration duration,
                               uint64_t seed = 0) {
  TraceCluster cluster(kNodeCount, GenerateCells(8000, seed));
  cluster.Replay(MakeImportTrace(10e6, 10s), 80s);
  cluster.ReplacePolicy(policy);
  return cluster.Replay(MakeOscillationTrace(kCpu, swap_interval), duration);
}

class ComparisonTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(SwapSeconds, ComparisonTest, testing::Values(2, 10, 30));

TEST_P(ComparisonTest, SingleThresholdBouncesPartitionsAndThePolicyDoesNot) {
  const ReplayResult baseline = ReplayOscillation(PlanWithSingleThreshold, GetParam() * 1s, 2min);
  const ReplayResult result = ReplayOscillation(BalancerOptions(), GetParam() * 1s, 10min);
  EXPECT_GT(baseline.return_count, 10);
  EXPECT_EQ(result.return_count, 0);
  EXPECT_LT(result.move_count, baseline.move_count / 2);
}

// Prints what each defence gains. Run it with --gtest_also_run_disabled_tests.
TEST(AblationTest, DISABLED_PrintTable) {
  const auto print_row = [](std::string_view name, const auto& policy) {
    fmt::print("| {} ", name);
    for (const Duration swap_interval : {2s, 10s, 30s, 600s}) {
      ReplayResult sum;
      for (uint64_t seed = 0; seed < 3; ++seed) {
        const ReplayResult result = ReplayOscillation(policy, swap_interval, 10min, seed);
        sum.move_count += result.move_count;
        sum.return_count += result.return_count;
        sum.mean_imbalance += result.mean_imbalance;
      }
      EXPECT_GE(sum.mean_imbalance, 3);
      fmt::print("| {} / {} / {:.2f} ", sum.move_count / 3, sum.return_count / 3,
                 sum.mean_imbalance / 3);
    }
    fmt::print("|\n");
    std::fflush(stdout);
  };
  const BalancerOptions all;
  const std::vector<std::pair<std::string, void (*)(BalancerOptions&, const BalancerOptions&)>>
      defences = {
          {"two watermarks", [](auto& to, auto& from) { to.high_watermark = from.high_watermark; }},
          {"smoothing", [](auto& to, auto& from) { to.smoothing_time = from.smoothing_time; }},
          {"overload delay", [](auto& to, auto& from) { to.overload_delay = from.overload_delay; }},
          {"gain above cost", [](auto& to, auto& from) { to.payback_time = from.payback_time; }},
          {"cooldown", [](auto& to, auto& from) { to.min_cooldown = from.min_cooldown; }},
          {"no return", [](auto& to, auto& from) { to.return_delay = from.return_delay; }}};
  const BalancerOptions none{.high_watermark = all.low_watermark,
                             .overload_delay = {},
                             .smoothing_time = {},
                             .payback_time = 1000h,
                             .min_cooldown = {},
                             .return_delay = {}};
  print_row("no balancing by load", BalancerOptions{.min_busy_cpu = 1000});
  print_row("single threshold", PlanWithSingleThreshold);
  print_row("none of the defences", none);
  for (const auto& [name, copy_setting] : defences) {
    BalancerOptions options = none;
    copy_setting(options, all);
    print_row("only " + name, options);
  }
  print_row("all defences", all);
}

}  // namespace
}  // namespace ridgeway::balancer_test
