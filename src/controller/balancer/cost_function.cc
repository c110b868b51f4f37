#include "controller/balancer/cost_function.h"

#include <algorithm>
#include <cmath>

namespace ridgeway {
namespace {

using Node = ClusterModel::Node;
using Shard = ClusterModel::Shard;

// A route change redirects each client of a large cluster once. A copy loads all replicas.
constexpr double kRedirectCost = 0.5;
constexpr double kCopyCostPerEntry = 8e-6;

// An overload is expected to last as long again as it has. It counts after this time on a saturated
// node, and up to 4 times as late on one with spare capacity.
constexpr double kMinHorizonSeconds = 4;
// The horizon's limit ends the moves under a steady load. It is proportional to the cost of moving
// a partition at the size cap, so that the final balance does not depend on that cap.
constexpr double kMaxHorizonSecondsPerCost = 30;
constexpr double kCpuWeight = 5;
constexpr double kMinQueueingFactor = 0.125;
// An imbalance of this age is expected to last until the load has grown.
constexpr Duration kPermanentOverloadDuration = 5min;
// A new overload weighs more than one that ends, so that noise does not pass a hot spot around.
constexpr double kNewOverloadWeight = 1.5;
// A node that has begun to shed load goes well below the point at which noise would start it again.
constexpr double kHysteresisFactor = 6;

// The next weights are in moves of a partition at the size cap, so they hold for any cap.
constexpr double kFreeMemoryFraction = 0.55;
constexpr double kMemoryWeight = 2000;
// Parts of the mean shard by which a shard may be larger or smaller at no cost.
constexpr double kOversizeTolerance = 0.12;
constexpr double kUndersizeTolerance = 0.17;
constexpr double kSizeWeight = 3;
constexpr double kScatteringWeight = 6.5;
constexpr double kIncidentalScatteringWeight = 0.3;

// An unused route repays its removal after this time.
constexpr double kRoutePaybackSeconds = 300;
constexpr size_t kNormalRouteCount = 100;

double ComputeSquaredExcess(double value, double limit) {
  return value > limit ? (value - limit) * (value - limit) : 0;
}

double ComputeMoveCost(double entry_count) {
  return kRedirectCost + kCopyCostPerEntry * entry_count;
}

// For each second.
double ComputeCpuCost(const ClusterModel& model, const Node& node, double added_cpu) {
  const double limit = model.utilization_limit();
  return kCpuWeight * ComputeSquaredExcess(node.PredictUtilization(added_cpu), limit) / limit;
}

// For each second.
double ComputeRouteCost(const Shard& shard) {
  const double ratio = std::max(1.0, 1.0 * shard.partitions.size() / kNormalRouteCount);
  return ratio * ratio * kRedirectCost / kRoutePaybackSeconds;
}

double ComputeMemoryCost(const ClusterModel& model, const Node& node, double added_entry_count) {
  return kMemoryWeight * ComputeMoveCost(model.size_cap()) * node.max_entry_count /
         model.size_cap() *
         ComputeSquaredExcess(node.GetMemoryFraction(added_entry_count), kFreeMemoryFraction);
}

double ComputeSizeCost(const ClusterModel& model, const Shard& shard, double added_entry_count) {
  const double mean = model.mean_shard_entry_count() / model.size_cap();
  const double size = (shard.usage.entry_count + added_entry_count) / model.size_cap();
  double excess = ComputeSquaredExcess(size - mean, std::max(kOversizeTolerance * mean, 0.5));
  // A small shard wastes no capacity if its leader has its share of the load.
  if (!model.HasShareOfLoad(*shard.leader)) {
    excess += ComputeSquaredExcess(mean - size, std::max(kUndersizeTolerance * mean, 0.5));
  }
  return kSizeWeight * ComputeMoveCost(model.size_cap()) * excess;
}

// Few requests wait on a node with spare capacity, however far it is above the mean. This is the
// slope of the queue length u / (1 - u), relative to that of a saturated node.
double ComputeQueueingFactor(const Node& node) {
  if (node.overload_duration >= kPermanentOverloadDuration) return 1;
  const double ratio =
      (1 - kSaturatedUtilization) / (1 - std::min(node.loop_utilization, kSaturatedUtilization));
  return std::max(ratio * ratio, kMinQueueingFactor);
}

// For a node that is overloaded. Returns 0 while that may be noise.
double ComputeHorizonSeconds(const Node& node, double max_seconds, double transient_fraction) {
  double seconds = ToSeconds(node.overload_duration);
  const double utilization = std::max(node.loop_utilization, 0.5);
  if (seconds * utilization * utilization < kMinHorizonSeconds) return 0;
  // An overload that has outlasted the limit repaid no move. Any further gain is recent, or noise.
  if (seconds > max_seconds || node.history->is_overload_inherited) {
    seconds = std::min(seconds, max_seconds / 2);
  }
  return std::lerp(max_seconds, seconds, transient_fraction);
}

double EvaluateLoadChange(const ClusterModel& model, const Node& node, double added_cpu,
                          double transient_fraction) {
  const double gain = ComputeCpuCost(model, node, 0) - ComputeCpuCost(model, node, added_cpu);
  const double max_seconds = kMaxHorizonSecondsPerCost * ComputeMoveCost(model.size_cap());
  if (gain <= 0) return gain * kNewOverloadWeight * max_seconds;
  return gain * ComputeQueueingFactor(node) *
         ComputeHorizonSeconds(node, max_seconds, transient_fraction);
}

}  // namespace

Gain EvaluateMove(const ClusterModel& model, const Shard& source, const Shard& destination,
                  const ResourceUsage& usage, double transient_fraction) {
  Gain gain{.action_cost = ComputeMoveCost(usage.entry_count)};
  const auto evaluate_node = [&](const Node& node) {
    const double added_cpu = destination.GetCpuOn(node, usage) - source.GetCpuOn(node, usage);
    const double added_entry_count =
        (destination.HasReplicaOn(node) - source.HasReplicaOn(node)) * usage.entry_count;
    gain.cpu += EvaluateLoadChange(model, node, added_cpu, transient_fraction);
    gain.memory +=
        ComputeMemoryCost(model, node, 0) - ComputeMemoryCost(model, node, added_entry_count);
  };
  for (const Node* node : source.replicas) evaluate_node(*node);
  for (const Node* node : destination.replicas) {
    if (!source.HasReplicaOn(*node)) evaluate_node(*node);
  }
  const bool has_significant_load = 2 * usage.cpu * source.partitions.size() >= source.usage.cpu;
  if (source.leader->is_shedding_load && has_significant_load) gain.cpu *= kHysteresisFactor;
  gain.size = ComputeSizeCost(model, source, 0) + ComputeSizeCost(model, destination, 0) -
              ComputeSizeCost(model, source, -usage.entry_count) -
              ComputeSizeCost(model, destination, usage.entry_count);
  return gain;
}

double EvaluateScattering(const ClusterModel& model,
                          const ClusterModel::Concentration& concentration, const Shard& source,
                          const Shard& destination, double entry_count, bool awaits_readers) {
  return (awaits_readers ? kScatteringWeight : kIncidentalScatteringWeight) *
         ComputeMoveCost(model.size_cap()) * entry_count / model.size_cap() *
         (concentration.GetScore(source, -entry_count) - concentration.GetScore(destination, 0));
}

Gain EvaluateLeaderChange(const ClusterModel& model, const Shard& shard, const Node& leader) {
  const double cpu =
      shard.GetCpuOn(*shard.leader, shard.usage) - shard.GetCpuOn(leader, shard.usage);
  // Placement spreads the preferred leaders evenly. That repays a transfer, if nothing else
  // changes.
  const int preference =
      (leader.id == shard.preferred_leader) - (shard.leader->id == shard.preferred_leader);
  return {.cpu = EvaluateLoadChange(model, *shard.leader, -cpu, /*transient_fraction=*/0) +
                 EvaluateLoadChange(model, leader, cpu, /*transient_fraction=*/0),
          .concentration = 2 * kRedirectCost * preference,
          .action_cost = kRedirectCost};
}

double ComputeSplitCost(const Shard& shard, size_t route_count) {
  return kRedirectCost * (1 + route_count * ComputeRouteCost(shard) * kMaxHorizonSecondsPerCost);
}

double EvaluateMerge(const ClusterModel::Partition& partition, Duration horizon) {
  return ComputeRouteCost(*partition.shard) * ToSeconds(horizon) -
         ComputeMoveCost(partition.usage().entry_count);
}

bool HasExcessRoutes(const Shard& shard) { return shard.partitions.size() > kNormalRouteCount; }

}  // namespace ridgeway
