#pragma once

#include <vector>

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// Adds the cluster's feature version, the hold and the recent clients. `status` has its nodes.
void AddVersionStatus(const ClusterMap& map, const std::vector<pb::NodeReport>& reports,
                      pb::StatusReply& status);

}  // namespace ridgeway
