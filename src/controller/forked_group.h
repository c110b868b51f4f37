#pragma once

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// True if the leader of `report` has a later term than `map` records, and may lack the recorded
// entry, while the recorded history can still continue without it. A node that is down may return,
// so only the removal of nodes ends a history. `other_report` is a current one for the same group,
// or null.
bool MayLeadFork(const ClusterMap& map, const pb::GroupReport& report,
                 const pb::GroupReport* other_report);

// True if `map` records a later term than that of `report`, but from a history whose voters were
// removed, while those of `report` still have a quorum in the cluster.
bool OutlivesRecordedHistory(const ClusterMap& map, const pb::GroupReport& report);

// True if the operator has removed `node`, which only another history had admitted.
bool IsForeignNodeRemoved(const ClusterMap& map, NodeId node);

}  // namespace ridgeway
