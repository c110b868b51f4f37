#pragma once

#include <map>
#include <optional>

#include "controller/cluster_map.h"
#include "controller/placement.h"
#include "controller/report_table.h"

namespace ridgeway {

// Defers a drain's move that would remove the last replica with the cut of a running scan, until
// the scan's command has spooled the remaining pages. A scan that reads nothing, or never ends,
// defers a move only for a limited time.
class ScanReplicaGuard {
 public:
  // Removes the deferred moves from `actions`, the plan for `input`. Call it in each round of
  // placement, and apply the remaining ones.
  void RemoveDeferredMoves(TimePoint now, const ClusterMap& map, const ReportTable& reports,
                           const PlacementInput& input, std::vector<PlacementAction>& actions);

 private:
  struct Deferral {
    TimePoint start_time;
    TimePoint progress_time;  // Of the last read by a scan, or step of the group's previous move.
    TimePoint last_time;
  };

  void RecordPendingDestinations(TimePoint now, const PlacementInput& input);
  void ExpireRecords(TimePoint now);
  bool MayFailUnreportedScan(TimePoint now, const ClusterMap& map, const pb::GroupRecord& group,
                             const std::vector<NodeId>& new_voters) const;

  std::optional<TimePoint> first_round_time_;  // Of this term of the controller.
  std::map<GroupId, Deferral> deferrals_;
  // The last time at which each recent destination was not a voter yet.
  std::map<std::pair<GroupId, NodeId>, TimePoint> destination_times_;
};

}  // namespace ridgeway
