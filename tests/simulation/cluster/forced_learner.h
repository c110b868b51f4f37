#pragma once

#include <algorithm>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// Makes the leader of the last shard that machine `index` does not host add it as a learner, as a
// move does. Returns true if the node creates that replica within 3 s.
inline bool AcceptsNewReplica(Simulator& simulator, SimulatedCluster& cluster, size_t index) {
  ClusterMember& destination = *cluster.FindMember(index);
  raft::Host& host = destination.replicas().host();
  ShardId shard = cluster.GetNodeCount();
  while (host.FindGroup(shard) != nullptr) --shard;
  ClusterMember& source = *cluster.FindMember(cluster.FindLeaderIndex(shard).value());
  raft::Group& leader = *source.replicas().host().FindGroup(shard);
  std::vector<NodeId> voters = leader.GetMembership().voters;
  voters.insert(std::ranges::upper_bound(voters, destination.id()), destination.id());
  // The leader's node keeps undoing the step, since the cluster map has another target.
  for (int count = 0; count < 3000 && host.FindGroup(shard) == nullptr; ++count) {
    leader.StepTowardVoters(voters, {});
    simulator.RunFor(1ms);
  }
  return host.FindGroup(shard) != nullptr;
}

}  // namespace ridgeway::simulation
