#pragma once

#include <absl/functional/function_ref.h>

#include "controller/cluster_map.h"

// A node's map is only a copy, and its shards can be intact although the copy is from a history
// that the operator has given up. It then adopts the map of the history that remains.
namespace ridgeway {

// True if `map` has no record of `node`, or has issued that id to a node with another join token.
bool LacksNode(const ClusterMap& map, NodeId node, uint64_t join_token);

// Returns the record in `other_map` of the node that has `id` in `map`, or nullptr.
const pb::NodeRecord* FindSameNode(const ClusterMap& other_map, const ClusterMap& map, NodeId id);

bool IsRemoved(const pb::NodeRecord* node);  // False for nullptr.

// True if the controller of `other_map` has a later incarnation than that of `map`.
bool IsRecoveredAfter(const ClusterMap& other_map, const ClusterMap& map);

// True if `other_map`, which is from another history than `map`, has the local node as a member,
// and the controller of `map` cannot continue. `has_other_map` is true if the node at the address
// of a replica has answered with a lineage that agrees with `other_map`. A node that
// `may_be_witness` keeps `map` until a recovery, since the operator may choose its history.
//
// A recovery is no evidence for a node that `has_reached_controller` of `map` since its start. The
// operator who gives up that history stops its nodes first, and a recovery through a fork does not.
bool MayAdoptMap(const ClusterMap& other_map, const ClusterMap& map, NodeId local_node,
                 uint64_t join_token, bool may_be_witness, bool has_reached_controller,
                 absl::FunctionRef<bool(NodeId replica)> has_other_map);

}  // namespace ridgeway
