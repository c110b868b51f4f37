#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "controller/cluster_map.h"

namespace ridgeway {

// The tree of bounded degree through which the controller's leader exchanges messages with the
// nodes that are up. Its root is kNoNode, which stands for the leader. It is a function of the map,
// so nodes with the same version agree on it.
//
// Nodes are ordered by a hash of their ids, so the upper levels are on many hosts. The last node
// takes the position of one that is down, so a failure changes few edges.
class RelayTree {
 public:
  explicit RelayTree(size_t fan_out) : fan_out_(fan_out) {}

  void Rebuild(const ClusterMap& map);

  // At most `fan_out`, and none for a node that is not up.
  std::vector<NodeId> GetChildren(NodeId node) const;

  // The ancestors of `node` below the root, from the top. Empty for a node that is not up.
  std::vector<NodeId> GetAncestors(NodeId node) const;

  // The node to which `node` sends reports after `failure_count` failures: its parent, and then a
  // few others of the parent's level in turn. A node that is not up tries all nodes in turn.
  NodeId GetReportTarget(NodeId node, size_t failure_count) const;

 private:
  // The positions from `begin` to `begin` + `size`. The last level may have fewer nodes.
  struct Level {
    size_t begin = 0;
    size_t size = 0;
  };

  Level FindLevel(size_t position) const;

  const size_t fan_out_;
  std::vector<NodeId> nodes_;  // By position.
  absl::flat_hash_map<NodeId, size_t> positions_;
};

}  // namespace ridgeway
