#pragma once

#include "controller/balancer/options.h"
#include "controller/cluster_map.h"
#include "protocol/load.pb.h"

namespace ridgeway {

// For a node that has not reached the controller since its start, and so has no measured hints.
pb::BalancerHints CreateDefaultHints(const ClusterMap& map, const BalancerOptions& options);

}  // namespace ridgeway
