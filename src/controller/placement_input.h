#pragma once

#include <absl/functional/function_ref.h>

#include "controller/cluster_map.h"
#include "controller/placement.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// `is_suspect` applies to a node without a report: it has not been down long enough to be replaced.
NodeCondition GetNodeCondition(const pb::NodeRecord& node, const pb::NodeReport* report,
                               bool is_suspect);

// The state of a cluster beside its map. Each `find` function returns null if there is no report.
struct PlacementSources {
  absl::FunctionRef<NodeCondition(const pb::NodeRecord&)> get_condition;
  absl::FunctionRef<const pb::NodeReport*(NodeId)> find_node_report;
  absl::FunctionRef<const pb::GroupReport*(GroupId)> find_group_report;
};

// Leaves PlacementInput::is_stable false.
PlacementInput BuildPlacementInput(const ClusterMap& map, const PlacementSources& sources);

}  // namespace ridgeway
