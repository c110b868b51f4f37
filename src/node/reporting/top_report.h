#pragma once

#include <vector>

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// Sums the load that the replicas report, and lists the hottest directories, shards and clients.
// `status` is the result of BuildClusterStatus for `reports`.
pb::TopReply BuildTopReply(const pb::StatusReply& status,
                           const std::vector<pb::NodeReport>& reports);

// Adds the hottest of the partitions in `map` to `reply`.
void AddTopPartitions(const ClusterMap& map, const std::vector<pb::NodeReport>& reports,
                      pb::TopReply& reply);

}  // namespace ridgeway
