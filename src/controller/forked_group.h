#pragma once

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// True if the leader of `report` may lack entries that `map` records as applied, while the recorded
// history is still alive: its leader still leads, or it has a running voter that `report` lacks.
// `other_report` is a current one for the same group, or null.
bool MayLeadFork(const ClusterMap& map, const pb::GroupReport& report,
                 const pb::GroupReport* other_report);

}  // namespace ridgeway
