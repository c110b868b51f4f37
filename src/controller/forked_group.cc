#include "controller/forked_group.h"

#include <absl/algorithm/container.h>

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
  return absl::c_any_of(recorded.voters(), [&](NodeId voter) {
    const pb::NodeRecord* node = map.FindNode(voter);
    return node != nullptr && node->up() && !absl::c_linear_search(reported.voters(), voter);
  });
}

}  // namespace ridgeway
