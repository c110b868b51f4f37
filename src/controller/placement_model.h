#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/placement.h"

namespace ridgeway {

// The voters of a group that can fail together with a node. A failure domain is a path: the
// configured name, and then the host.
struct DomainConflicts {
  size_t in_domain_count = 0;
  size_t on_host_count = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const DomainConflicts&) const = default;
};

// The cluster as it will be once the moves in flight and the actions planned so far are done.
class PlacementModel {
 public:
  struct Node : PlacementNode {
    size_t domain_index = 0;
    size_t replica_count = 0;  // Of shards, like `leader_count`: the controller's is negligible.
    size_t leader_count = 0;
    size_t incoming_count = 0;
    size_t outgoing_count = 0;
    uint64_t trash_bytes = 0;  // A part of `resident_bytes`.

    bool IsServing() const {
      return condition == NodeCondition::kAvailable || condition == NodeCondition::kSuspect;
    }
    bool CanReceive() const;
    double GetMemoryFraction(uint64_t added_bytes) const;
    bool NeedsPurge(const PlacementGroup& group) const;
    bool HasMemoryAfterPurge(const PlacementGroup& group) const;

    // True if it lacks the space for a replica of `group`, has recently failed to receive one, or
    // has a fault.
    bool IsLikelyToStall(const PlacementGroup& group) const;
  };

  struct Group : PlacementGroup {
    bool has_action = false;

    bool IsMovable() const { return has_leader && !has_action && voters == target_voters; }
  };

  explicit PlacementModel(const PlacementInput& input);
  PlacementModel(const PlacementModel&) = delete;
  PlacementModel& operator=(const PlacementModel&) = delete;

  std::vector<Group>& groups() { return groups_; }
  const Node& GetNode(NodeId node) const { return nodes_.at(node); }
  const std::vector<const Node*>& GetServingNodes() const { return serving_nodes_; }

  // The number of groups whose membership is changing.
  size_t GetMoveCount() const { return move_count_; }

  // Counts the target voters of `group`, other than `leaving`, in the failure domain of `node`.
  DomainConflicts CountDomainConflicts(const Group& group, const Node& node, NodeId leaving) const;

  // Returns the node with the fewest domain conflicts of all that may ever hold the replica on
  // `leaving`, or null. That includes `leaving`, and nodes that are down, draining or full: only
  // its removal takes a node out of its failure domain.
  const Node* FindLeastConflictingNode(const Group& group, NodeId leaving) const;

  // The most domain conflicts that any move of the replica on `leaving` may accept.
  DomainConflicts GetMaxDomainConflicts(const Group& group, NodeId leaving) const;

  // Returns the target voters of the other shards with the preferred leader of `group`, once for
  // each shard. A leader sends one message for all the shards that it shares with a follower.
  std::vector<NodeId> ListVotersOfLeader(const Group& group) const;

  // Returns the best serving node within GetMaxDomainConflicts for a replica that replaces the one
  // on `leaving`, or null. The result may be a node that cannot receive it yet. Of equally loaded
  // nodes, it is the most frequent in ListVotersOfLeader, and then the first from `start_index` on
  // in GetServingNodes, cyclically.
  const Node* FindDestination(const Group& group, NodeId leaving, size_t start_index = 0) const;

  // `source` is kNoNode to add a replica, and `destination` is kNoNode to drop one. The destination
  // inherits the leadership preference.
  void MoveReplica(Group& group, NodeId source, NodeId destination, std::string reason);

  void ChangeLeader(Group& group, NodeId leader, std::string reason);

  // Creates none while too few nodes or failure domains are available for their replicas.
  void CreateShards(size_t shard_count, const std::string& reason);

  std::vector<PlacementAction> TakeActions() { return std::move(actions_); }

 private:
  void AddFollower(Group& group, size_t index_offset);
  void DiscardGroupsFrom(size_t first_index);
  void CountIncomingReplica(const Group& group, NodeId node);
  void SetPreferredLeader(Group& group, NodeId leader);
  void AddAction(PlacementAction::Kind kind, Group& group, std::string reason);

  const size_t replica_count_;
  std::map<NodeId, Node> nodes_;
  std::vector<const Node*> member_nodes_;  // Those that are not removed.
  std::vector<const Node*> serving_nodes_;
  std::vector<Group> groups_;
  size_t move_count_ = 0;
  std::vector<PlacementAction> actions_;
};

}  // namespace ridgeway
