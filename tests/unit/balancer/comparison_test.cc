#include <gmock/gmock.h>

#include <algorithm>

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
    for (const pb::PartitionLoad& load : entry->report.loads(0).partitions()) cpu += load.cpu();
    shards.emplace_back(cpu, &entry->report.loads(0));
    mean_cpu += cpu / input.reports.nodes().size();
  }
  std::ranges::stable_sort(shards, {}, [](const auto& shard) { return shard.first; });
  std::vector<BalancerAction> actions;
  for (; shards.back().first > 1.2 * mean_cpu; shards.pop_back()) {
    const pb::ShardLoad& source = *shards.back().second;
    const pb::PartitionLoad& hottest =
        *std::ranges::max_element(source.partitions(), {}, &pb::PartitionLoad::cpu);
    const pb::Route& route = input.map.routes()
                                 .at(source.shard())
                                 ->routes.at({hottest.directory_id(), hottest.first_hash()});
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

TEST_P(ComparisonTest, NoPartitionReturnsAcrossFailoversOfTheController) {
  TraceCluster cluster(kNodeCount, GenerateCells(8000, 0));
  cluster.Replay(MakeImportTrace(10e6, 10s), 80s);
  const Trace trace = MakeOscillationTrace(kCpu, GetParam() * 1s);
  for (Duration start = 0s; start < 3min; start += 10s) {
    cluster.ReplacePolicy(BalancerOptions());
    const auto continue_trace = [&](Duration time, auto& cells) { trace(start + time, cells); };
    EXPECT_EQ(cluster.Replay(continue_trace, 10s).return_count, 0);
  }
}

template <typename Policy>
ReplayResult ReplayRecording(const Policy& policy, const Recording& recording, double node_cpu) {
  TraceCluster cluster(recording);
  cluster.ReplacePolicy(policy);
  return cluster.Replay(MakeRecordedTrace(recording, node_cpu), recording.samples.size() * 1s);
}

class RecordedComparisonTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Workloads, RecordedComparisonTest, testing::Values("oscillate", "peak"));

TEST_P(RecordedComparisonTest, PolicyReducesTheSkewWithFewMovesAndNoReturn) {
  const Recording recording = ReadRecording(GetParam());
  const ReplayResult baseline = ReplayRecording(PlanWithSingleThreshold, recording, 0.4);
  const ReplayResult result = ReplayRecording(BalancerOptions(), recording, 0.4);
  const ReplayResult unbalanced =
      ReplayRecording(BalancerOptions{.min_busy_utilization = 1000}, recording, 0.4);
  EXPECT_LT(result.mean_imbalance, 0.8 * unbalanced.mean_imbalance);
  EXPECT_GT(baseline.return_count, 0);
  EXPECT_EQ(result.return_count, 0);
  EXPECT_LT(result.move_count, baseline.move_count / 2);
}

// The hot partitions of a busy node are often in their cooldown, which must not make it shed the
// rest.
TEST_P(RecordedComparisonTest, BusyNodesMakeFewMoves) {
  EXPECT_LE(ReplayRecording(BalancerOptions(), ReadRecording(GetParam()), 0.7).move_count, 30);
}

}  // namespace
}  // namespace ridgeway::balancer_test
