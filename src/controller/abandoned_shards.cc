#include "controller/abandoned_shards.h"

#include <algorithm>
#include <map>

#include "base/coverage.h"
#include "controller/reported_quorum.h"

namespace ridgeway {

void ResolveAbandonedShard(const ClusterMap& map, const ReportTable& reports,
                           pb::GroupRecord& record) {
  if (!map.settings().has_had_fork()) return;
  // A recovery of the controller has given up the shards of earlier incarnations.
  uint64_t incarnation = map.GetLastRecoveryBefore(record.id()).incarnation();
  std::map<NodeId, const pb::UnlistedReplica*> replicas;
  for (const auto& [node, entry] : reports.nodes()) {
    for (const pb::UnlistedReplica& replica : entry->report.unlisted_replicas()) {
      if (replica.shard() == record.id() && replica.incarnation() >= incarnation)
        replicas[node] = &replica;
    }
  }
  if (replicas.empty()) return;
  const auto has_replica = [&](NodeId node) { return replicas.contains(node); };
  const auto is_silent_member = [&](NodeId id) {
    const pb::NodeRecord* node = map.FindNode(id);
    return node != nullptr && IsClusterMember(*node) && reports.FindNode(id) == nullptr;
  };
  for (const auto& [node, replica] : replicas) {
    if (!replica->is_empty() || std::ranges::any_of(replica->voters(), is_silent_member) ||
        HasReportedQuorum(replica->voters(), pb::VoterReplacement(), has_replica)) {
      RIDGEWAY_COVER("fork.abandoned_shard_continued");
      record.mutable_observed();  // No node then bootstraps it.
      return;
    }
    incarnation = std::max(incarnation, replica->incarnation());
  }
  RIDGEWAY_COVER("fork.abandoned_shard_replaced");
  record.set_first_incarnation(incarnation + 1);
}

}  // namespace ridgeway
