#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "raft/core/membership.h"

namespace ridgeway::raft {

// Returns the next single-server change from `current` toward the voters `target`, if one is
// possible now. Promotes only a learner that `is_current`, keeps a quorum of such voters, removes
// a voter only after every target is one, and never removes `leader`.
std::optional<Membership> PlanMembershipChange(const Membership& current,
                                               const std::vector<NodeId>& target, NodeId leader,
                                               absl::FunctionRef<bool(NodeId)> is_current);

}  // namespace ridgeway::raft
