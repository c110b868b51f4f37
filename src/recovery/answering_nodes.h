#pragma once

#include <map>
#include <string>
#include <vector>

#include "recovery/cluster_access.h"
#include "recovery/survivor_selection.h"

namespace ridgeway::recovery {

// The nodes that a recovery can reach. One node's cluster map may lack any of them.
class AnsweringNodes {
 public:
  // Probes the seeds, and each address that an answering node knows. Then gives all those nodes the
  // newest of their maps. Fails with unavailable if one cannot fetch it.
  static Result<AnsweringNodes> Discover(ClusterAccess& cluster);

  const std::string& GetAddress(NodeId node) const { return addresses_.at(node); }

  // Asks the node that had the newest map. Fails with unavailable if it reaches a further node.
  Result<pb::StatusReply> GetStatus() const;

  // Fails with unavailable if a node has stopped answering.
  Result<ProbesByNode> Probe(GroupId group) const;

  // Probes until `check` returns no unavailable error for any node, or until `timeout`.
  Status WaitForEveryNode(GroupId group, Duration timeout,
                          absl::FunctionRef<Status(const pb::ReplicaProbe&)> check) const;

 private:
  AnsweringNodes(ClusterAccess& cluster, uint64_t cluster_id)
      : cluster_(&cluster), cluster_id_(cluster_id) {}

  // Returns the answers of the nodes of this cluster, by address.
  std::map<std::string, pb::ReplicaProbe> ProbeAddresses(
      const std::vector<std::string>& addresses, const pb::ProbeReplicaRequest& request) const;
  void AddReachableNodes(std::vector<std::string> addresses);

  ClusterAccess* cluster_;
  uint64_t cluster_id_;
  std::map<NodeId, std::string> addresses_;
  pb::ReplicaProbe map_holder_;
};

}  // namespace ridgeway::recovery
