#include "controller/balancer/hot_directories.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/path.h"
#include "controller/balancer/planning_round.h"

// The shards split their write-hot directories themselves. The controller tells them beforehand
// when to do so and which shards to use, and afterwards adopts the fragments.
namespace ridgeway {
namespace {

using Node = ClusterModel::Node;
using Shard = ClusterModel::Shard;

// The fixed cost of a frame with one write; see shard/load/load_tracker.cc.
constexpr double kWriteCpuSeconds = 15e-6;
// Ratios of measured CPU time to the fixed costs. The maximum keeps snapshots and copies, which the
// fixed costs omit, from making every directory look hot.
constexpr double kDefaultCostRatio = 2;
constexpr double kMaxCostRatio = 4;
// A node with less load spends most of its CPU time on wakeups and timers.
constexpr double kMinProcessUtilization = 0.25;
constexpr double kMinMeasuredCpu = 0.05;
// A busy node batches more, so it takes further requests at less than the mean cost.
constexpr double kMinSpareFraction = 0.1;
constexpr double kDefaultSpareFraction = 0.5;
constexpr size_t kMaxDestinationCount = 128;
// A fragment adds little load, so only a node that is far above the limit gets none.
constexpr double kDestinationUtilizationMargin = 0.5;

// The single writes a second that take one core of the median busy node.
double EstimateWriteCapacity(PlanningRound& round) {
  if (round.options().write_capacity != 0) return round.options().write_capacity;
  std::vector<double> ratios;
  for (const auto& [id, node] : round.model().nodes()) {
    double cpu = 0;
    for (const pb::ShardLoad& load : round.input().reports.FindNode(id)->report.loads()) {
      cpu += load.total().cpu();
    }
    if (node.process_utilization >= kMinProcessUtilization && cpu >= kMinMeasuredCpu) {
      ratios.push_back(std::min(node.process_utilization / cpu, kMaxCostRatio));
    }
  }
  std::ranges::sort(ratios);
  const double ratio =
      ratios.empty() ? kDefaultCostRatio : std::max(ratios[ratios.size() / 2], 1.0);
  return 1 / (ratio * kWriteCpuSeconds);
}

// One shard for each of the least loaded nodes. Unlike other moves, the split of a hot directory
// may pass the memory watermark and the balancer's limit of partitions.
std::vector<const Shard*> FindSpareShards(PlanningRound& round) {
  const double max_utilization = round.model().utilization_limit() + kDestinationUtilizationMargin;
  std::vector<std::pair<bool, const Shard*>> candidates;
  for (const Shard& shard : round.model().shards()) {
    if (shard.CanStoreEntries() && shard.leader->PredictUtilization() <= max_utilization) {
      candidates.emplace_back(!round.CanAccept(shard, {}) || shard.incoming_count > 0, &shard);
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) {
    return std::pair(candidate.first, candidate.second->leader->PredictUtilization());
  });
  std::vector<const Shard*> shards;
  std::set<NodeId> leaders;
  for (const auto& [is_last_resort, shard] : candidates) {
    // The source of a split is not one of its destinations.
    if (is_last_resort && shards.size() > round.options().max_fragment_count) break;
    if (shards.size() < kMaxDestinationCount && leaders.insert(shard->leader->id).second) {
      shards.push_back(shard);
    }
  }
  std::ranges::sort(shards, {}, &Shard::id);
  return shards;
}

void RecordSplit(PlanningRound& round, const Shard& shard, const pb::HotDirectorySplit& split) {
  const std::pair key(shard.id, split.transaction_number());
  if (!round.history().reported_splits.insert_or_assign(key, round.now()).second) return;
  round.history().manual_changes.erase(split.directory_id());
  round.AddAction({.change = ReportedSplit(),
                   .description = fmt::format("{} on shard {}, which moved {} fragments in {} ms",
                                              QuoteText(split.path()), shard.id,
                                              split.moved_fragment_count(), split.duration_ms()),
                   .reason = fmt::format("it took {:.0f} writes/s", split.writes_per_second()),
                   .departures = {MakeDeparture(split.directory_id(), HashRange(), shard.id)}});
}

}  // namespace

void AdoptHotSplits(PlanningRound& round) {
  std::erase_if(round.history().reported_splits,
                [&](const auto& item) { return round.now() - item.second > 1min; });
  std::set<EntryId> directory_ids;
  for (const Shard& shard : round.model().shards()) {
    if (shard.report == nullptr) continue;
    for (const pb::HotDirectorySplit& split : shard.report->hot_splits()) {
      directory_ids.insert(split.directory_id());
      RecordSplit(round, shard, split);
    }
  }
  for (const ClusterModel::Partition& partition : round.model().partitions()) {
    if (directory_ids.contains(partition.route->directory_id())) {
      partition.history->origin = PartitionOrigin::kLoadSplit;
    }
  }
}

pb::BalancerHints CreateDefaultHints(const ClusterMap& map, const BalancerOptions& options) {
  pb::BalancerHints hints;
  if (!map.settings().balancer_enabled()) return hints;
  pb::HotDirectoryHints& hot_directories = *hints.mutable_hot_directories();
  const auto accepts_entries = [&](NodeId id) {
    const pb::NodeRecord* node = map.FindNode(id);
    return node != nullptr && node->up() && node->space_level() == 0;
  };
  std::set<NodeId> leaders;
  for (const auto& [id, group] : map.groups()) {
    if (id >= kFirstShard && leaders.size() < kMaxDestinationCount &&
        std::ranges::all_of(group.target_voters(), accepts_entries) &&
        leaders.insert(group.preferred_leader()).second) {
      hot_directories.add_destinations(id);
    }
  }
  const double capacity = options.write_capacity != 0 ? options.write_capacity
                                                      : 1 / (kDefaultCostRatio * kWriteCpuSeconds);
  hot_directories.set_hot_writes_per_second(options.hot_write_cpu * capacity);
  hot_directories.set_spare_writes_per_second(kDefaultSpareFraction * capacity);
  return hints;
}

pb::HotDirectoryHints CreateHotDirectoryHints(PlanningRound& round) {
  const double capacity = EstimateWriteCapacity(round);
  const std::vector<const Shard*> shards = FindSpareShards(round);
  pb::HotDirectoryHints hints;
  double spare_fraction = 0;
  for (const Shard* shard : shards) {
    hints.add_destinations(shard->id);
    spare_fraction +=
        std::max(1 - shard->leader->process_utilization, kMinSpareFraction) / shards.size();
  }
  hints.set_hot_writes_per_second(round.options().hot_write_cpu * capacity);
  hints.set_spare_writes_per_second(spare_fraction * capacity);
  return hints;
}

}  // namespace ridgeway
