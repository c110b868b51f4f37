#pragma once

#include <algorithm>

#include "controller/reported_quorum.h"
#include "protocol/control.pb.h"

namespace ridgeway {

inline bool HasRunningMajority(const pb::StatusReply& status, const pb::GroupStatus& group) {
  return HasReportedQuorum(group.replicas(), group.replacement(), [&](NodeId voter) {
    const auto node = std::ranges::find(status.nodes(), voter, &pb::NodeStatus::id);
    return node != status.nodes().end() && node->state() != pb::NODE_STATE_DOWN;
  });
}

}  // namespace ridgeway
