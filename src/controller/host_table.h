#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/cluster_map.h"

namespace ridgeway {

// Groups the nodes of a map by machine. Nodes with one IP address or one kernel boot id share a
// host. If all nodes have the same boot id, as in network namespaces or in clones of a running
// virtual machine, only the IP address counts.
class HostTable {
 public:
  explicit HostTable(const ClusterMap& map);

  // Equal for the nodes of one host. Requires that the map has `node`.
  size_t GetHostIndex(NodeId node) const { return host_indexes_.at(node); }

  // Counts only the hosts of members.
  bool HasSeveralHosts() const { return has_several_hosts_; }

  // False if every node shares the resource that causes `fault`, so that no move can help.
  bool CanMoveRelieve(pb::NodeFault fault) const {
    return has_several_hosts_ ||
           (fault != pb::NODE_FAULT_SLOW_DISK && fault != pb::NODE_FAULT_CPU_STARVATION);
  }

 private:
  absl::flat_hash_map<NodeId, size_t> host_indexes_;
  bool has_several_hosts_ = false;
};

}  // namespace ridgeway
