#pragma once

#include <string>
#include <vector>

#include "shard/state/shard_state.h"
#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// A balancer without a policy: it splits, cuts, migrates and merges at random, from the possibly
// stale state of a random replica, and sometimes starts a cut. Requests overlap, and may fail.
class RandomRepartitioner {
 public:
  // No workload reaches the limits of the quotas. The shards' audits check their usage.
  RandomRepartitioner(Simulator& simulator, SimulatedCluster& cluster, Duration mean_interval,
                      bool sets_quotas = false);

 private:
  void ScheduleAction();
  void Act();
  pb::ShardAdminRequest GenerateRequest(const ShardState& state, uint32_t shard_count);
  pb::QuotaRequest GenerateQuotaRequest(const ShardState& state);
  void SplitHotDirectory(size_t node_index, const ShardState& state, uint32_t shard_count);
  const Partition& SelectPartition(const ShardState& state);
  std::string GenerateDirectory(const ShardState& state, const Partition& partition);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  Random& random_;
  Duration mean_interval_;
  bool sets_quotas_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::simulation
