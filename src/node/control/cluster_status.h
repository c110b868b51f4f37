#pragma once

#include <vector>

#include "node/cluster_map/map_copy.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// Combines a map with current reports. A node without a report is down, and a group that no report
// claims has no leader. Leaves `cluster_id` unset. The warning about a fork takes the side of
// `local_node`; for kNoNode it lists both sides.
pb::StatusReply BuildClusterStatus(const MapCopy& copy, const std::vector<pb::NodeReport>& reports,
                                   NodeId local_node);

}  // namespace ridgeway
