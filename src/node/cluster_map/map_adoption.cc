#include "node/cluster_map/map_adoption.h"

#include <algorithm>
#include <vector>

#include "controller/reported_quorum.h"

namespace ridgeway {
namespace {

uint64_t GetControllerIncarnation(const ClusterMap& map) {
  return map.GetLastRecoveryBefore(kMaxShard).incarnation();
}

// Two histories may issue the same id.
const pb::NodeRecord* FindNodeWithToken(const ClusterMap& map, NodeId node, uint64_t join_token) {
  const pb::NodeRecord* record = map.FindNode(node);
  return record != nullptr && record->join_token() == join_token ? record : nullptr;
}

// A removal alone is no evidence, since a fork can remove a node that still runs.
bool IsReplacedByEmptyNode(const ClusterMap& other_map, const ClusterMap& map, NodeId id) {
  const pb::NodeRecord* node = map.FindNode(id);
  if (node == nullptr) return false;
  const pb::NodeRecord* other_record = FindSameNode(other_map, map, id);
  return std::ranges::any_of(other_map.nodes(), [&](const auto& item) {
    const pb::NodeRecord& member = item.second;
    if (!IsClusterMember(member) || member.address() != node->address()) return false;
    // If the node joined after the histories branched, `member` may be its predecessor.
    return other_record == nullptr ? LacksNode(map, member.id(), member.join_token())
                                   : IsRemoved(other_record);
  });
}

}  // namespace

const pb::NodeRecord* FindSameNode(const ClusterMap& other_map, const ClusterMap& map, NodeId id) {
  const pb::NodeRecord* node = map.FindNode(id);
  return node == nullptr ? nullptr : FindNodeWithToken(other_map, id, node->join_token());
}

bool IsRemoved(const pb::NodeRecord* node) {
  return node != nullptr && node->lifecycle() == pb::NodeRecord::REMOVED;
}

bool IsRecoveredAfter(const ClusterMap& other_map, const ClusterMap& map) {
  return GetControllerIncarnation(other_map) > GetControllerIncarnation(map);
}

// A record that the controller has erased and restored has no token.
bool LacksNode(const ClusterMap& map, NodeId node, uint64_t join_token) {
  const pb::NodeRecord* record = map.FindNode(node);
  return record == nullptr || (record->join_token() != 0 && record->join_token() != join_token);
}

bool MayAdoptMap(const ClusterMap& other_map, const ClusterMap& map, NodeId local_node,
                 uint64_t join_token, bool may_be_witness, bool has_reached_controller,
                 absl::FunctionRef<bool(NodeId replica)> has_other_map) {
  const pb::NodeRecord* other_record = FindNodeWithToken(other_map, local_node, join_token);
  const pb::GroupRecord* controller = map.FindGroup(kControllerGroup);
  const pb::GroupRecord* other_controller = other_map.FindGroup(kControllerGroup);
  if (other_record == nullptr || IsRemoved(other_record) || controller == nullptr ||
      other_controller == nullptr || IsRecoveredAfter(map, other_map)) {
    return false;
  }
  // The node has joined the other history, and fetched its first map from a seed of this one.
  if (LacksNode(map, local_node, join_token)) return true;

  const pb::GroupObservation& observed = controller->observed();
  const auto remains = [&](NodeId id) { return !IsRemoved(FindSameNode(other_map, map, id)); };
  if (IsRecoveredAfter(other_map, map) && !has_reached_controller &&
      !HasReportedQuorum(observed.voters(), observed.replacement(), remains)) {
    return true;
  }

  if (may_be_witness) return false;

  // Without a recovery, the operator may yet continue from any single witness. Unless the other
  // controller has more voters, its quorum leaves none to this one among the common voters.
  const auto& other_voters = other_controller->observed().voters();
  const auto is_replaced = [&](NodeId id) { return IsReplacedByEmptyNode(other_map, map, id); };
  const auto is_common_voter = [&](NodeId id) {
    return other_voters.size() <= observed.voters().size() &&
           std::ranges::count(other_voters, id) > 0 && FindSameNode(other_map, map, id) != nullptr;
  };
  const std::vector<NodeId> replicas = GetReplicaNodes(*controller);
  return std::ranges::any_of(replicas, is_replaced) &&
         std::ranges::all_of(replicas, [&](NodeId id) {
           return is_replaced(id) || is_common_voter(id) || has_other_map(id);
         });
}

}  // namespace ridgeway
