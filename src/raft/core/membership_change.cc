#include "raft/core/membership_change.h"

#include <tuple>

namespace ridgeway::raft {
namespace {

std::optional<Membership> PlanVoterRemoval(const Membership& current,
                                           const std::vector<NodeId>& target, NodeId leader,
                                           absl::FunctionRef<bool(NodeId)> is_current) {
  // Lagging voters go first, since they add nothing to availability.
  for (const bool removes_current_voter : {false, true}) {
    for (const NodeId voter : current.voters) {
      if (voter == leader || ContainsNode(target, voter)) continue;
      if (is_current(voter) != removes_current_voter) continue;
      Membership next = current;
      std::erase(next.voters, voter);
      if (HasQuorum(next, is_current)) return next;
    }
  }
  return std::nullopt;
}

// Returns the voter that `learner` replaces, or kNoNode if the group is to grow.
NodeId SelectOutgoingVoter(const Membership& current, const std::vector<NodeId>& target,
                           const FailureDomains& domains, NodeId leader, NodeId learner,
                           absl::FunctionRef<bool(NodeId)> is_current) {
  const auto shares_domain = [&](NodeId voter) {
    return domains.contains(voter) && domains.contains(learner) &&
           domains.at(voter) == domains.at(learner);
  };
  std::vector<NodeId> candidates = current.voters;
  std::erase_if(candidates, [&](NodeId voter) {
    return ContainsNode(target, voter) ||
           (current.voters.size() < target.size() && !shares_domain(voter));
  });
  if (candidates.empty()) return kNoNode;
  return std::ranges::max(candidates, {}, [&](NodeId voter) {
    return std::tuple(shares_domain(voter), !is_current(voter), voter != leader);
  });
}

// Completes the replacement, or undoes it if `target` has changed since it began.
std::optional<Membership> PlanReplacementEnd(const Membership& current,
                                             const std::vector<NodeId>& target, NodeId leader,
                                             absl::FunctionRef<bool(NodeId)> is_current) {
  auto [removed, retained] = current.replacement;
  const auto get_priority = [&](NodeId voter) {
    return std::tuple(ContainsNode(target, voter), is_current(voter), voter == leader);
  };
  if (get_priority(removed) > get_priority(retained)) std::swap(removed, retained);
  Membership next{.voters = current.voters, .learners = current.learners};
  if (!ContainsNode(target, removed)) {
    if (removed == leader || (is_current(removed) && !is_current(retained))) return std::nullopt;
    std::erase(next.voters, removed);
  }
  return HasQuorum(next, is_current) ? std::optional(next) : std::nullopt;
}

}  // namespace

std::optional<Membership> PlanMembershipChange(const Membership& current,
                                               const std::vector<NodeId>& target,
                                               const FailureDomains& domains, NodeId leader,
                                               absl::FunctionRef<bool(NodeId)> is_current) {
  if (current.IsJoint()) return PlanReplacementEnd(current, target, leader, is_current);
  Membership next = current;
  for (const NodeId learner : current.learners) {
    const bool is_target = ContainsNode(target, learner);
    if (is_target && !is_current(learner)) continue;
    std::erase(next.learners, learner);
    if (!is_target) return next;
    InsertNode(next.voters, learner);
    const NodeId outgoing =
        SelectOutgoingVoter(current, target, domains, leader, learner, is_current);
    if (outgoing != kNoNode) next.replacement = {.outgoing = outgoing, .incoming = learner};
    return next;
  }
  for (const NodeId node : target) {
    if (IsMember(current, node)) continue;
    InsertNode(next.learners, node);
    return next;
  }
  if (!current.learners.empty()) return std::nullopt;
  return PlanVoterRemoval(current, target, leader, is_current);
}

}  // namespace ridgeway::raft
