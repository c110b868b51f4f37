#include "controller/placement.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "controller/placement_model.h"

namespace ridgeway {
namespace {

using Group = PlacementModel::Group;
using Node = PlacementModel::Node;

constexpr size_t kLargeClusterNodeCount = 32;
constexpr size_t kLargeControllerVoterCount = 5;

// Shards are added at this mean size. Filling them copies up to half of the namespace, and each
// costs its nodes CPU time at any rate. See journal/design/shard-growth.md.
constexpr uint64_t kMaxMeanShardEntryCount = 32'000'000;

// A node sheds a replica above the high watermark, and takes an optional one only if it stays below
// the low watermark. The gap keeps replicas from moving back.
constexpr double kHighMemoryWatermark = 0.75;
constexpr double kLowMemoryWatermark = 0.6;

// True if the available nodes can hold `voter_count` voters with a minority in each failure domain.
bool CanSpreadVoters(const PlacementModel& model, size_t voter_count) {
  std::map<size_t, size_t> node_counts;  // By domain index.
  const size_t usable_count = absl::c_count_if(model.GetServingNodes(), [&](const Node* node) {
    return node->condition == NodeCondition::kAvailable &&
           ++node_counts[node->domain_index] <= voter_count / 2;
  });
  return usable_count >= voter_count;
}

// The controller of a large cluster has extra voters. Once it has gained one, it gains them all.
size_t GetDesiredVoterCount(const PlacementModel& model, const PlacementInput& input,
                            const Group& group) {
  if (group.id != kControllerGroup) return input.replica_count;
  const bool has_extra_voters = group.target_voters.size() > input.replica_count ||
                                (model.GetServingNodes().size() >= kLargeClusterNodeCount &&
                                 CanSpreadVoters(model, kLargeControllerVoterCount));
  return has_extra_voters ? kLargeControllerVoterCount : input.replica_count;
}

// Returns the best substitute for `removed` among the present voters outside the target, or
// kNoNode. The leader deletes the replicas of those voters, so the target must not shrink while any
// is left.
NodeId FindLeavingVoter(const PlacementModel& model, const Group& group, NodeId removed) {
  NodeId best = kNoNode;
  std::pair<bool, DomainConflicts> best_rank;
  for (const NodeId voter : group.voters) {
    const Node& node = model.GetNode(voter);
    if (node.condition == NodeCondition::kRemoved ||
        absl::c_linear_search(group.target_voters, voter)) {
      continue;
    }
    const std::pair rank(node.condition == NodeCondition::kFailed,
                         model.CountDomainConflicts(group, node, removed));
    if (best == kNoNode || rank < best_rank) {
      best = voter;
      best_rank = rank;
    }
  }
  return best;
}

// Replaces one voter of `group` that has to leave. Returns false if there is none.
bool EvacuateVoter(PlacementModel& model, Group& group) {
  for (const NodeId voter : std::vector(group.target_voters)) {
    const Node& source = model.GetNode(voter);
    if (source.IsServing()) continue;
    const std::string reason =
        fmt::format("node {} {}", voter,
                    source.condition == NodeCondition::kFailed     ? "stayed down"
                    : source.condition == NodeCondition::kDraining ? "is draining"
                    : source.condition == NodeCondition::kExpired  ? "has an expired certificate"
                                                                   : "was removed");
    if (const Node* destination = model.FindDestination(group, voter)) {
      if (destination->CanReceive()) model.MoveReplica(group, voter, destination->id, reason);
      return true;
    }
    if (source.condition == NodeCondition::kRemoved && group.target_voters.size() > 1) {
      model.MoveReplica(group, voter, FindLeavingVoter(model, group, voter),
                        reason + ", and no node can replace it");
      return true;
    }
  }
  return false;
}

// Returns false if `group` has no stalled destination, or no better one.
bool ReplaceStalledDestination(PlacementModel& model, Group& group) {
  for (const NodeId stalled : group.stalled_nodes) {
    if (!absl::c_linear_search(group.target_voters, stalled) ||
        absl::c_linear_search(group.voters, stalled)) {
      continue;
    }
    const Node* destination = model.FindDestination(group, stalled);
    if (destination != nullptr && destination->CanReceive() &&
        !destination->IsLikelyToStall(group)) {
      model.MoveReplica(group, stalled, destination->id,
                        fmt::format("node {} did not catch up", stalled));
      return true;
    }
  }
  return false;
}

// For a move that can wait: it takes only memory that purges no trash and refuses no create.
bool TryMoveToSpareRoom(PlacementModel& model, Group& group, NodeId voter, std::string reason) {
  const Node* destination = model.FindDestination(group, voter);
  if (destination == nullptr || !destination->CanReceive() || destination->IsLikelyToStall(group) ||
      destination->NeedsPurge(group)) {
    return false;
  }
  model.MoveReplica(group, voter, destination->id, std::move(reason));
  return true;
}

// A group whose majority depends on a faulty voter does not wait for one that is down.
bool ReplaceDownVoterEarly(PlacementModel& model, Group& group) {
  size_t reliable_count = 0;
  bool has_faulty_voter = false;
  const Node* down_voter = nullptr;
  for (const NodeId voter : group.target_voters) {
    const Node& node = model.GetNode(voter);
    const bool is_healthy = node.health == PlacementHealth::kHealthy;
    if (is_healthy && !node.is_down) ++reliable_count;
    if (is_healthy && node.is_down) down_voter = &node;
    has_faulty_voter |= !is_healthy;
  }
  return down_voter != nullptr && has_faulty_voter &&
         2 * reliable_count <= group.target_voters.size() &&
         TryMoveToSpareRoom(
             model, group, down_voter->id,
             fmt::format("node {} is down, and another voter has a fault", down_voter->id));
}

// One host at a time, which bounds the work that a wrong verdict can cause.
bool ReplaceUnhealthyVoter(PlacementModel& model, Group& group) {
  return absl::c_any_of(std::vector(group.target_voters), [&](NodeId voter) {
    const Node& source = model.GetNode(voter);
    const auto is_emptying_other_host = [&](const Node* node) {
      return node->health == PlacementHealth::kReplaced && node->outgoing_count > 0 &&
             node != &source && (!source.host_index || node->host_index != source.host_index);
    };
    return source.health == PlacementHealth::kReplaced &&
           absl::c_none_of(model.GetServingNodes(), is_emptying_other_host) &&
           TryMoveToSpareRoom(model, group, voter, fmt::format("node {} is unhealthy", voter));
  });
}

void SeparateFailureDomains(PlacementModel& model, Group& group) {
  for (const NodeId voter : std::vector(group.target_voters)) {
    const DomainConflicts conflicts =
        model.CountDomainConflicts(group, model.GetNode(voter), voter);
    if (conflicts.in_domain_count == 0 || voter == group.preferred_leader) continue;
    const Node* destination = model.FindDestination(group, voter);
    if (destination != nullptr && destination->CanReceive() &&
        destination->health == PlacementHealth::kHealthy &&
        model.CountDomainConflicts(group, *destination, voter) < conflicts) {
      model.MoveReplica(group, voter, destination->id,
                        conflicts.on_host_count > 0 &&
                                destination->domain_index == model.GetNode(voter).domain_index
                            ? "two replicas shared a host"
                            : "two replicas shared a failure domain");
      return;
    }
  }
}

void RepairGroups(PlacementModel& model, const PlacementInput& input) {
  for (Group& group : model.groups()) {
    if (!group.has_leader || EvacuateVoter(model, group) ||
        ReplaceStalledDestination(model, group) || !group.IsMovable() ||
        ReplaceDownVoterEarly(model, group) || ReplaceUnhealthyVoter(model, group)) {
      continue;
    }
    const size_t desired_count = GetDesiredVoterCount(model, input, group);
    if (group.target_voters.size() >= desired_count) {
      SeparateFailureDomains(model, group);
    } else if (const Node* destination = model.FindDestination(group, kNoNode);
               destination != nullptr && destination->CanReceive()) {
      model.MoveReplica(
          group, kNoNode, destination->id,
          fmt::format("it had {} of {} replicas", group.target_voters.size(), desired_count));
    }
  }
}

void AddShards(PlacementModel& model, const PlacementInput& input) {
  const size_t node_count = model.GetServingNodes().size();
  const size_t shard_count = input.groups.size() - 1;
  // A new leader of the controller has heard from only some nodes, and they would get every shard.
  const bool awaits_reports = absl::c_any_of(model.GetServingNodes(), [](const Node* node) {
    return node->condition != NodeCondition::kAvailable;
  });
  if (shard_count == 0 && (node_count < input.initial_node_count || awaits_reports)) return;
  if (shard_count < node_count) {
    model.CreateShards(node_count - shard_count,
                       fmt::format("{} nodes had {} shards", node_count, shard_count));
    return;
  }
  if (shard_count == 0 || node_count == 0) return;
  // Unlike the largest shard, the mean falls as soon as shards are added, before they are filled.
  uint64_t entry_count = 0;
  for (const PlacementGroup& shard : std::span(input.groups).subspan(1)) {
    entry_count += shard.entry_count;
  }
  if (entry_count >= shard_count * kMaxMeanShardEntryCount) {
    // Shards have equal sizes, so the load is even only if each node leads as many.
    const size_t shards_per_node = (shard_count + shard_count / 4) / node_count + 1;
    model.CreateShards(shards_per_node * node_count - shard_count,
                       fmt::format("{} shards had {} entries", shard_count, entry_count));
  }
}

bool AcceptsOptionalMove(const Group& group, const Node& destination) {
  return destination.condition == NodeCondition::kAvailable && destination.incoming_count == 0 &&
         !absl::c_linear_search(group.target_voters, destination.id) &&
         !destination.IsLikelyToStall(group) &&
         destination.GetMemoryFraction(group.memory_bytes) < kLowMemoryWatermark;
}

// Returns the node with the lowest `score` of those that may take `source`'s replica, or null.
template <typename Score>
const Node* FindOptionalDestination(const PlacementModel& model, const Group& group,
                                    const Node& source, Score score) {
  const DomainConflicts max_conflicts = model.GetMaxDomainConflicts(group, source.id);
  const Node* best = nullptr;
  for (const Node* node : model.GetServingNodes()) {
    if ((best == nullptr || score(*node) < score(*best)) && AcceptsOptionalMove(group, *node) &&
        model.CountDomainConflicts(group, *node, source.id) <= max_conflicts) {
      best = node;
    }
  }
  return best;
}

void OffloadMemory(PlacementModel& model, Group& group) {
  for (const NodeId voter : std::vector(group.target_voters)) {
    const Node& source = model.GetNode(voter);
    const double fraction = source.GetMemoryFraction(0);
    // A replica that frees under 2% of the limit is not worth its move.
    if (fraction <= kHighMemoryWatermark || source.outgoing_count > 0 ||
        group.memory_bytes < source.memory_limit_bytes / 50) {
      continue;
    }
    if (const Node* destination = FindOptionalDestination(
            model, group, source, [](const Node& node) { return node.GetMemoryFraction(0); })) {
      model.MoveReplica(group, voter, destination->id,
                        fmt::format("node {} used {:.0f}% of its memory", voter, fraction * 100));
      return;
    }
  }
}

// A move needs a difference of two: with one, it would only swap the roles of the two nodes.
void EvenOutLeaders(PlacementModel& model, Group& group, size_t min_leader_count) {
  const Node& source = model.GetNode(group.preferred_leader);
  if (source.leader_count < min_leader_count + 2) return;
  const std::string reason = fmt::format("node {} led {} shards", source.id, source.leader_count);
  for (const NodeId voter : group.target_voters) {
    const Node& node = model.GetNode(voter);
    if (node.health == PlacementHealth::kHealthy && node.leader_count + 2 <= source.leader_count) {
      model.ChangeLeader(group, voter, reason);
      return;
    }
  }
  const Node* destination = FindOptionalDestination(
      model, group, source, [](const Node& node) { return node.leader_count; });
  if (destination != nullptr && destination->leader_count + 2 <= source.leader_count) {
    model.MoveReplica(group, source.id, destination->id, reason);
  }
}

// Unless `may_move_shared`, keeps the followers that serve other shards of the same leader.
void EvenOutReplicas(PlacementModel& model, Group& group, size_t min_replica_count,
                     bool may_move_shared) {
  for (const NodeId voter : std::vector(group.target_voters)) {
    const Node& source = model.GetNode(voter);
    if (voter == group.preferred_leader || source.replica_count < min_replica_count + 2) continue;
    if (!may_move_shared && absl::c_linear_search(model.ListVotersOfLeader(group), voter)) continue;
    const Node* destination = FindOptionalDestination(
        model, group, source, [](const Node& node) { return node.replica_count; });
    if (destination != nullptr && destination->replica_count + 2 <= source.replica_count) {
      model.MoveReplica(
          group, voter, destination->id,
          fmt::format("node {} had {} replicas, and node {} had {}", voter, source.replica_count,
                      destination->id, destination->replica_count));
      return;
    }
  }
}

void Rebalance(PlacementModel& model, bool may_move_shared) {
  size_t min_leader_count = SIZE_MAX;
  size_t min_replica_count = SIZE_MAX;
  for (const Node* node : model.GetServingNodes()) {
    if (node->health == PlacementHealth::kReplaced) continue;
    if (node->condition != NodeCondition::kAvailable) return;
    min_leader_count = std::min(min_leader_count, node->leader_count);
    min_replica_count = std::min(min_replica_count, node->replica_count);
  }
  if (min_leader_count == SIZE_MAX) return;
  const size_t max_move_count = std::max<size_t>(1, model.GetServingNodes().size() / 8);
  for (Group& group : model.groups()) {
    if (model.GetMoveCount() >= max_move_count) return;
    if (group.id == kControllerGroup) continue;
    if (group.IsMovable()) OffloadMemory(model, group);
    // A move passes through an extra voter, so a group that waits for a repair makes none for
    // balance.
    const auto is_serving = [&](NodeId voter) { return model.GetNode(voter).IsServing(); };
    if (!absl::c_all_of(group.target_voters, is_serving)) continue;
    if (group.IsMovable()) EvenOutLeaders(model, group, min_leader_count);
    if (group.IsMovable()) EvenOutReplicas(model, group, min_replica_count, may_move_shared);
  }
}

}  // namespace

std::vector<PlacementAction> PlanPlacement(const PlacementInput& input) {
  PlacementModel model(input);
  RepairGroups(model, input);
  AddShards(model, input);
  if (input.is_stable) {
    for (const bool may_move_shared : {false, true}) Rebalance(model, may_move_shared);
  }
  return model.TakeActions();
}

std::map<std::string, std::set<GroupId>> FindAwaitedDomains(const PlacementInput& input) {
  PlacementModel model(input);
  std::map<std::string, std::set<GroupId>> groups_by_domain;
  for (const Group& group : model.groups()) {
    const auto check_replacement = [&](NodeId leaving) {
      const Node* node = model.FindLeastConflictingNode(group, leaving);
      if (node != nullptr && model.FindDestination(group, leaving) == nullptr) {
        groups_by_domain[node->failure_domain].insert(group.id);
      }
    };
    for (const NodeId voter : group.target_voters) {
      if (!model.GetNode(voter).IsServing()) check_replacement(voter);
    }
    if (group.target_voters.size() < input.replica_count) check_replacement(kNoNode);
  }
  return groups_by_domain;
}

}  // namespace ridgeway
