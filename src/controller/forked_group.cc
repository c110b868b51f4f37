#include "controller/forked_group.h"

#include <absl/algorithm/container.h>

#include "base/injected_bug.h"
#include "controller/reported_quorum.h"
#include "raft/history.h"
#include "raft/incarnation.h"

namespace ridgeway {
namespace {

bool MayLackRecordedEntry(const pb::GroupReport& report, const pb::GroupObservation& recorded) {
  // Release 0.2.0 sends no history.
  if (report.history().empty()) return report.term_start_index() <= recorded.applied_index();
  return raft::LacksEntry(raft::DecodeHistory(report.history()),
                          {recorded.term(), recorded.applied_index()});
}

bool IsPossibleReplica(const ClusterMap& map, NodeId id) {
  const pb::NodeRecord* node = map.FindNode(id);
  return node != nullptr && IsClusterMember(*node) &&
         (node->up() || !IsBugInjected("fork_replaces_stopped_voters"));
}

bool HasQuorumInCluster(const ClusterMap& map, const pb::GroupObservation& observation) {
  return HasReportedQuorum(observation.voters(), observation.replacement(),
                           [&](NodeId voter) { return IsPossibleReplica(map, voter); });
}

// True if one of `nodes` is in the cluster, and is no voter of `observation`.
bool HasNodeOutsideVoters(const ClusterMap& map, const auto& nodes,
                          const pb::GroupObservation& observation) {
  return absl::c_any_of(nodes, [&](NodeId node) {
    return IsPossibleReplica(map, node) && !absl::c_linear_search(observation.voters(), node);
  });
}

}  // namespace

bool MayLeadFork(const ClusterMap& map, const pb::GroupReport& report,
                 const pb::GroupReport* other_report) {
  const pb::GroupRecord* group = map.FindGroup(report.group());
  if (group == nullptr || !group->has_observed()) return false;
  const pb::GroupObservation& recorded = group->observed();
  const pb::GroupObservation& reported = report.observation();
  if (reported.term() <= recorded.term() || !MayLackRecordedEntry(report, recorded) ||
      raft::GetIncarnation(reported.term()) != raft::GetIncarnation(recorded.term())) {
    return false;
  }
  if (other_report != nullptr && other_report->observation().leader() == recorded.leader() &&
      recorded.leader() != reported.leader() &&
      (report.term_start_index() != 0 || !report.history().empty())) {
    return true;
  }
  if (HasNodeOutsideVoters(map, recorded.voters(), reported)) return true;
  if (!HasQuorumInCluster(map, recorded)) return false;
  // A learner or a target may have become a voter since the record.
  return HasNodeOutsideVoters(map, GetReplicaNodes(*group), reported) ||
         HasReportedQuorum(recorded.voters(), recorded.replacement(), [&](NodeId voter) {
           return IsPossibleReplica(map, voter) &&
                  absl::c_linear_search(report.lagging_voters(), voter);
         });
}

bool OutlivesRecordedHistory(const ClusterMap& map, const pb::GroupReport& report) {
  const pb::GroupRecord* group = map.FindGroup(report.group());
  if (group == nullptr) return false;
  const pb::GroupObservation& recorded = group->observed();
  const pb::GroupObservation& reported = report.observation();
  return reported.term() < recorded.term() &&
         raft::GetIncarnation(reported.term()) == raft::GetIncarnation(recorded.term()) &&
         !HasQuorumInCluster(map, recorded) && HasQuorumInCluster(map, reported) &&
         !HasNodeOutsideVoters(map, recorded.voters(), reported);
}

bool IsForeignNodeRemoved(const ClusterMap& map, NodeId node) {
  const pb::NodeRecord* record = map.FindNode(node);
  return record != nullptr && record->lifecycle() == pb::NodeRecord::REMOVED &&
         record->address().empty();
}

}  // namespace ridgeway
