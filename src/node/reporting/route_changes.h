#pragma once

#include <optional>

#include "controller/cluster_map.h"
#include "namespace/namespace.h"

namespace ridgeway {

// Returns a delta with the effect of ClusterMap::DiffRoutes, and visits only the partitions that
// changed. The shard's routes in `map` must come from an earlier state of `name_space`. Returns
// nullopt if the change log does not reach that state, or if the change needs several parts.
std::optional<pb::RouteDelta> DiffChangedRoutes(const ClusterMap& map, const Namespace& name_space);

}  // namespace ridgeway
