#pragma once

#include "controller/cluster_map.h"
#include "controller/report_table.h"

namespace ridgeway {

// Shard numbers have no gaps, so a new shard can get that of one which an abandoned history has
// created, and whose replicas remain. Two groups with one number would mix their logs. So if
// `reports` have such replicas, this changes the `record` of the new shard: it continues the former
// group if that has a quorum or may have entries, and otherwise starts in a later incarnation.
void ResolveAbandonedShard(const ClusterMap& map, const ReportTable& reports,
                           pb::GroupRecord& record);

}  // namespace ridgeway
