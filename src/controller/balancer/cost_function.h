#pragma once

#include "controller/balancer/cluster_model.h"

// The balancer's objective. Each function returns what an action would save over the time for which
// the saving is expected to last, in CPU seconds. An action with a positive total is worth taking.
namespace ridgeway {

struct Gain {
  double cpu = 0;
  double memory = 0;
  double size = 0;           // From shards that are nearer to the mean entry count.
  double concentration = 0;  // From directories, and leaderships, that are spread more evenly.
  double action_cost = 0;    // Of the copy, the redirects and the new routes.

  double GetTotal() const { return cpu + memory + size + concentration - action_cost; }
};

// Omits the concentration, which takes longer to compute. Both shards must have a leader. The part
// `transient_fraction` of the load counts only for as long as it has overloaded a node.
Gain EvaluateMove(const ClusterModel& model, const ClusterModel::Shard& source,
                  const ClusterModel::Shard& destination, const ResourceUsage& usage,
                  double transient_fraction);

// Returns Gain::concentration. Scattering prepares for future readers. Unless `awaits_readers`, it
// only decides between moves that have another reason.
double EvaluateScattering(const ClusterModel& model,
                          const ClusterModel::Concentration& concentration,
                          const ClusterModel::Shard& source, const ClusterModel::Shard& destination,
                          double entry_count, bool awaits_readers);

Gain EvaluateLeaderChange(const ClusterModel& model, const ClusterModel::Shard& shard,
                          const ClusterModel::Node& leader);

// For adding `route_count` routes to `shard`.
double ComputeSplitCost(const ClusterModel::Shard& shard, size_t route_count);

// For removing the route of `partition`, which is expected to stay cold for `horizon`.
double EvaluateMerge(const ClusterModel::Partition& partition, Duration horizon);

// True if `shard` has so many routes that each costs more than elsewhere.
bool HasExcessRoutes(const ClusterModel::Shard& shard);

}  // namespace ridgeway
