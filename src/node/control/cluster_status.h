#pragma once

#include <vector>

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// Combines a map with current reports. A node without a report is down, and a group that no report
// claims has no leader. Leaves `cluster_id` unset.
pb::StatusReply BuildClusterStatus(const ClusterMap& map,
                                   const std::vector<pb::NodeReport>& reports);

}  // namespace ridgeway
