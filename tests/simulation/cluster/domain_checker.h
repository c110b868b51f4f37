#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// Checks periodically that the controller never makes more of a group's target voters share a
// failure domain. Requires a formed cluster with a domain for each replica, of which none is
// removed.
class DomainChecker {
 public:
  DomainChecker(Simulator& simulator, SimulatedCluster& cluster);

  const std::vector<std::string>& violations() const { return violations_; }

 private:
  void CheckNewMaps();
  void CheckGroup(const ClusterMap& map, const pb::GroupRecord& group);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  uint64_t map_version_ = 0;
  std::map<GroupId, size_t> conflict_counts_;
  std::vector<std::string> violations_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::simulation
