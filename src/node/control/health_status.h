#pragma once

#include "controller/cluster_map.h"

namespace ridgeway {

// Adds the fault tolerance of the groups in `status`, and the verdicts of `map` on its nodes, with
// a warning for each host.
void AddHealthStatus(const ClusterMap& map, pb::StatusReply& status);

}  // namespace ridgeway
