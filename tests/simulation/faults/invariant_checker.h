#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "shard/state/shard_state.h"
#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// Visits the replica of each shard on each running node.
void VisitReplicas(
    SimulatedCluster& cluster,
    absl::FunctionRef<void(size_t node_index, raft::Group&, const Replica&)> visitor);

// Inspects the replicas' state from outside the simulated processes.
class InvariantChecker {
 public:
  InvariantChecker(Simulator& simulator, SimulatedCluster& cluster);

  const std::vector<std::string>& violations() const { return violations_; }

  // Holds at all times, and runs periodically by itself: a term has one leader, replicas at one log
  // index have the same state, and no replica has an orphan, a cycle or a wrong boundary.
  void CheckReplicas();

  // Returns why the cluster is not quiescent, or an empty string: each shard has a leader, and no
  // transaction, intent, garbage or retirable forwarding record is left.
  std::string DescribeRemainingWork();

  // Requires quiescence.
  void CheckPartitions();

 private:
  void ScheduleCheck();

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  std::map<std::tuple<ShardId, uint64_t, LogIndex>, uint64_t> digests_;  // With the incarnation.
  std::map<std::pair<ShardId, size_t>, LogIndex> audited_indexes_;
  std::map<std::pair<ShardId, uint64_t>, size_t> leaders_;  // By term.
  std::vector<std::string> violations_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::simulation
