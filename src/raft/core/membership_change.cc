#include "raft/core/membership_change.h"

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

}  // namespace

std::optional<Membership> PlanMembershipChange(const Membership& current,
                                               const std::vector<NodeId>& target,
                                               const FailureDomains& /*domains*/, NodeId leader,
                                               absl::FunctionRef<bool(NodeId)> is_current) {
  Membership next = current;
  for (const NodeId learner : current.learners) {
    const bool is_target = ContainsNode(target, learner);
    if (is_target && !is_current(learner)) continue;
    std::erase(next.learners, learner);
    if (is_target) InsertNode(next.voters, learner);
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
