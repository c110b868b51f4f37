#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "raft/core/membership.h"

namespace ridgeway::raft {

// Returns the next change from `current` toward the voters `target`, if one is possible now. Each
// quorum of the result intersects each one of `current`. Promotes only a learner that `is_current`,
// and keeps a quorum of such voters. Removes a voter only after another has replaced it or every
// target is one, and never removes `leader`.
std::optional<Membership> PlanMembershipChange(const Membership& current,
                                               const std::vector<NodeId>& target,
                                               const FailureDomains& domains, NodeId leader,
                                               absl::FunctionRef<bool(NodeId)> is_current);

}  // namespace ridgeway::raft
