#include "controller/balancer/action.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace ridgeway {

void LeaderAction::ApplyTo(pb::GroupRecord& group, Duration wall_time) const {
  group.set_leader_override(leader == group.preferred_leader() ? kNoNode : leader);
  auto& records = *group.mutable_former_leaders();
  const auto is_obsolete = [&](const pb::FormerLeader& record) {
    return record.node() == former_leader ||
           !absl::c_linear_search(group.target_voters(), record.node());
  };
  records.erase(std::remove_if(records.begin(), records.end(), is_obsolete), records.end());
  pb::FormerLeader& record = *records.Add();
  record.set_node(former_leader);
  record.set_wall_time_us(wall_time / 1us);
}

}  // namespace ridgeway
