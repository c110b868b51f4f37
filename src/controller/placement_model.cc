#include "controller/placement_model.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include <tuple>

namespace ridgeway {
namespace {

constexpr size_t kMaxIncomingReplicaCount = 4;
constexpr double kMaxMemoryFraction = 0.9;
// Above this, a node purges its trash or refuses creates.
constexpr double kPurgeMemoryFraction = 0.84;
constexpr uint64_t kDiskBytesPerStateByte = 3;  // Two snapshots and the log.

using VoterList = absl::InlinedVector<const PlacementModel::Node*, 5>;

VoterList ListRemainingVoters(const PlacementModel& model, const PlacementGroup& group,
                              NodeId leaving) {
  VoterList voters;
  for (const NodeId voter : group.target_voters) {
    if (voter != leaving) voters.push_back(&model.GetNode(voter));
  }
  return voters;
}

DomainConflicts CountConflicts(const VoterList& voters, const PlacementModel::Node& node) {
  DomainConflicts conflicts;
  for (const PlacementModel::Node* voter : voters) {
    if (voter->domain_index != node.domain_index) continue;
    ++conflicts.in_domain_count;
    if (node.host_index && voter->host_index == node.host_index) ++conflicts.on_host_count;
  }
  return conflicts;
}

}  // namespace

bool PlacementModel::Node::CanReceive() const {
  return condition == NodeCondition::kAvailable && incoming_count < kMaxIncomingReplicaCount;
}

double PlacementModel::Node::GetMemoryFraction(uint64_t added_bytes) const {
  if (memory_limit_bytes == 0) return 0;
  return static_cast<double>(resident_bytes + added_bytes) / memory_limit_bytes;
}

bool PlacementModel::Node::NeedsPurge(const PlacementGroup& group) const {
  return GetMemoryFraction(group.memory_bytes) > kPurgeMemoryFraction;
}

bool PlacementModel::Node::HasMemoryAfterPurge(const PlacementGroup& group) const {
  return memory_limit_bytes == 0 || resident_bytes + group.memory_bytes - group.trash_bytes <=
                                        kMaxMemoryFraction * memory_limit_bytes + trash_bytes;
}

bool PlacementModel::Node::IsLikelyToStall(const PlacementGroup& group) const {
  return is_out_of_space || health != PlacementHealth::kHealthy ||
         (free_disk_bytes != 0 && free_disk_bytes < kDiskBytesPerStateByte * group.memory_bytes) ||
         absl::c_linear_search(group.stalled_nodes, id);
}

PlacementModel::PlacementModel(const PlacementInput& input) : replica_count_(input.replica_count) {
  std::map<std::string_view, size_t> domain_indexes;
  for (const PlacementNode& description : input.nodes) {
    Node& node = nodes_[description.id] = Node{description};
    node.domain_index =
        domain_indexes.try_emplace(description.failure_domain, domain_indexes.size()).first->second;
    if (node.condition != NodeCondition::kRemoved) member_nodes_.push_back(&node);
    if (node.IsServing()) serving_nodes_.push_back(&node);
  }
  for (const PlacementGroup& description : input.groups) {
    const Group& group = groups_.emplace_back(Group{description});
    if (group.id == kControllerGroup) continue;
    ++nodes_.at(group.preferred_leader).leader_count;
    for (const NodeId voter : group.target_voters) ++nodes_.at(voter).replica_count;
    for (const NodeId voter : group.voters) nodes_.at(voter).trash_bytes += group.trash_bytes;
    if (!group.has_leader || group.voters == group.target_voters) continue;
    ++move_count_;
    for (const NodeId voter : group.target_voters) {
      if (!absl::c_linear_search(group.voters, voter)) CountIncomingReplica(group, voter);
    }
    for (const NodeId voter : group.voters) {
      if (!absl::c_linear_search(group.target_voters, voter)) ++nodes_.at(voter).outgoing_count;
    }
  }
}

DomainConflicts PlacementModel::CountDomainConflicts(const Group& group, const Node& node,
                                                     NodeId leaving) const {
  return CountConflicts(ListRemainingVoters(*this, group, leaving), node);
}

const PlacementModel::Node* PlacementModel::FindLeastConflictingNode(const Group& group,
                                                                     NodeId leaving) const {
  const VoterList voters = ListRemainingVoters(*this, group, leaving);
  const Node* best = nullptr;
  DomainConflicts best_conflicts;
  for (const Node* node : member_nodes_) {
    if (absl::c_linear_search(voters, node)) continue;
    const DomainConflicts conflicts = CountConflicts(voters, *node);
    if (conflicts.in_domain_count == 0) return node;
    if (best == nullptr || conflicts < best_conflicts) {
      best = node;
      best_conflicts = conflicts;
    }
  }
  return best;
}

DomainConflicts PlacementModel::GetMaxDomainConflicts(const Group& group, NodeId leaving) const {
  const Node* node = FindLeastConflictingNode(group, leaving);
  const DomainConflicts conflicts =
      node == nullptr ? DomainConflicts() : CountDomainConflicts(group, *node, leaving);
  // A controller with two extra voters survives as many domain failures as a shard does even with
  // two voters in a domain, so it must not block a drain that the shards permit.
  const bool drains_extra_voter = group.target_voters.size() >= replica_count_ + 2 &&
                                  leaving != kNoNode &&
                                  GetNode(leaving).condition == NodeCondition::kDraining;
  return drains_extra_voter ? std::max(conflicts, DomainConflicts{1, 1}) : conflicts;
}

std::vector<NodeId> PlacementModel::ListVotersOfLeader(const Group& group) const {
  std::vector<NodeId> voters;
  if (group.id == kControllerGroup) return voters;
  for (const Group& shard : std::span(groups_).subspan(1)) {
    if (shard.id == group.id || shard.preferred_leader != group.preferred_leader) continue;
    voters.insert(voters.end(), shard.target_voters.begin(), shard.target_voters.end());
  }
  return voters;
}

const PlacementModel::Node* PlacementModel::FindDestination(const Group& group, NodeId leaving,
                                                            size_t start_index) const {
  const VoterList voters = ListRemainingVoters(*this, group, leaving);
  const std::vector<NodeId> leader_voters = ListVotersOfLeader(group);
  const Node* best = nullptr;
  std::tuple<DomainConflicts, bool, bool, bool, size_t, ptrdiff_t, size_t> best_rank;
  for (size_t count = 0; count < serving_nodes_.size(); ++count) {
    const Node* node = serving_nodes_[(start_index + count) % serving_nodes_.size()];
    if (absl::c_linear_search(group.target_voters, node->id) || !node->HasMemoryAfterPurge(group)) {
      continue;
    }
    const decltype(best_rank) rank(CountConflicts(voters, *node), node->IsLikelyToStall(group),
                                   !node->CanReceive(), node->NeedsPurge(group),
                                   node->replica_count, -absl::c_count(leader_voters, node->id),
                                   node->leader_count);
    if (best == nullptr || rank < best_rank) {
      best = node;
      best_rank = rank;
    }
  }
  return std::get<0>(best_rank) <= GetMaxDomainConflicts(group, leaving) ? best : nullptr;
}

void PlacementModel::MoveReplica(Group& group, NodeId source, NodeId destination,
                                 std::string reason) {
  std::erase(group.target_voters, source);
  if (destination != kNoNode) group.target_voters.push_back(destination);
  if (group.id != kControllerGroup) {
    ++move_count_;
    if (source != kNoNode) {
      --nodes_.at(source).replica_count;
      ++nodes_.at(source).outgoing_count;
    }
    if (destination != kNoNode) {
      ++nodes_.at(destination).replica_count;
      CountIncomingReplica(group, destination);
    }
    if (group.preferred_leader == source) SetPreferredLeader(group, group.target_voters.back());
  }
  AddAction(PlacementAction::Kind::kChangeVoters, group, std::move(reason));
}

void PlacementModel::ChangeLeader(Group& group, NodeId leader, std::string reason) {
  SetPreferredLeader(group, leader);
  AddAction(PlacementAction::Kind::kChangeLeader, group, std::move(reason));
}

void PlacementModel::CreateShards(size_t shard_count, const std::string& reason) {
  std::vector<const Node*> available_nodes;
  absl::c_copy_if(serving_nodes_, std::back_inserter(available_nodes),
                  [](const Node* node) { return node->condition == NodeCondition::kAvailable; });
  if (available_nodes.empty() ||
      available_nodes.size() < std::min(replica_count_, serving_nodes_.size())) {
    return;
  }

  // All leaders are placed before any follower, so that the followers fill in around them.
  const size_t first_index = groups_.size();
  while (groups_.size() < first_index + shard_count && groups_.size() <= kMaxShard) {
    const NodeId leader =
        (*absl::c_min_element(available_nodes, [](auto* left, auto* right) {
          return std::tie(left->health, left->leader_count, left->replica_count) <
                 std::tie(right->health, right->leader_count, right->replica_count);
        }))->id;
    groups_.push_back({{.id = static_cast<GroupId>(groups_.size()),
                        .target_voters = {leader},
                        .preferred_leader = leader}});
    ++nodes_.at(leader).leader_count;
    ++nodes_.at(leader).replica_count;
  }
  // Each round puts one follower of every shard at a fixed offset from its leader, so a new cluster
  // is exactly even. The offsets skip the leader's neighbours: the first nodes hold the controller,
  // and the loss of its majority should not be that of a shard's too.
  const std::span<Group> shards = std::span(groups_).subspan(first_index);
  for (size_t round = 1; round < replica_count_; ++round) {
    const size_t offset = std::max(round * serving_nodes_.size() / replica_count_, round + 2);
    for (Group& shard : shards) AddFollower(shard, offset);
  }
  const auto lacks_voter = [this](const Group& shard) {
    return shard.target_voters.size() < std::min(replica_count_, member_nodes_.size());
  };
  if (absl::c_any_of(shards, lacks_voter)) return DiscardGroupsFrom(first_index);
  for (Group& shard : shards) AddAction(PlacementAction::Kind::kCreateShard, shard, reason);
}

void PlacementModel::DiscardGroupsFrom(size_t first_index) {
  for (; groups_.size() > first_index; groups_.pop_back()) {
    --nodes_.at(groups_.back().preferred_leader).leader_count;
    for (const NodeId voter : groups_.back().target_voters) --nodes_.at(voter).replica_count;
  }
}

void PlacementModel::AddFollower(Group& group, size_t index_offset) {
  const size_t leader_index =
      absl::c_find(serving_nodes_, &GetNode(group.preferred_leader)) - serving_nodes_.begin();
  const Node* follower = FindDestination(group, kNoNode, leader_index + index_offset);
  if (follower == nullptr || follower->condition != NodeCondition::kAvailable) return;
  group.target_voters.push_back(follower->id);
  ++nodes_.at(follower->id).replica_count;
}

void PlacementModel::CountIncomingReplica(const Group& group, NodeId node) {
  ++nodes_.at(node).incoming_count;
  nodes_.at(node).resident_bytes += group.memory_bytes;
  nodes_.at(node).trash_bytes += group.trash_bytes;
}

void PlacementModel::SetPreferredLeader(Group& group, NodeId leader) {
  --nodes_.at(group.preferred_leader).leader_count;
  ++nodes_.at(leader).leader_count;
  group.preferred_leader = leader;
}

void PlacementModel::AddAction(PlacementAction::Kind kind, Group& group, std::string reason) {
  absl::c_sort(group.target_voters);
  group.has_action = true;
  actions_.push_back(
      {kind, group.id, group.target_voters, group.preferred_leader, std::move(reason)});
}

}  // namespace ridgeway
