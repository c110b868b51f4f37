#include "raft/core/read_target_selector.h"

namespace ridgeway::raft {
namespace {

constexpr Duration kSelectionInterval = 250ms;

// Above the jitter of a loaded event loop, and below the round trip between two data centers.
constexpr Duration kMaxExtraDelay = 300us;

}  // namespace

void ReadTargetSelector::HandleRoundStart(uint64_t round, bool is_overdue) {
  if (!is_overdue && state_.environment.Now() < selection_time_ + kSelectionInterval) return;
  if (std::exchange(is_selecting_, true)) return;
  selection_round_ = round;
  for (Progress& follower : replicator_.GetFollowers()) follower.is_read_target = true;
}

void ReadTargetSelector::HandleReply(Progress& follower) {
  if (state_.GetMembership().IsJoint()) return;  // Its voters are not interchangeable.
  if (follower.is_read_target || follower.read_round < selection_round_ ||
      state_.environment.Now() > selection_time_ + kMaxExtraDelay) {
    return;
  }
  Progress* worst = &follower;
  for (Progress& target : replicator_.GetFollowers()) {
    if (target.is_read_target && IsPreferred(worst->node, target.node)) worst = &target;
  }
  std::swap(worst->is_read_target, follower.is_read_target);
}

void ReadTargetSelector::HandleRoundConfirmed(uint64_t round) {
  if (round < selection_round_ || !std::exchange(is_selecting_, false)) return;
  selection_time_ = state_.environment.Now();
  for (Progress& follower : replicator_.GetFollowers()) {
    follower.is_read_target = follower.read_round >= round;
  }
}

bool ReadTargetSelector::IsPreferred(NodeId node, NodeId other_node) const {
  const size_t group_count = state_.environment.CountGroupsLedWith(node);
  const size_t other_group_count = state_.environment.CountGroupsLedWith(other_node);
  if (group_count != other_group_count) return group_count > other_group_count;
  return node - state_.self < other_node - state_.self;  // Unsigned, so the ids form a ring.
}

}  // namespace ridgeway::raft
