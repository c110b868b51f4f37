#include "controller/scan_replica_guard.h"

#include <absl/algorithm/container.h>

#include <set>

#include "protocol/scan_activity.h"

namespace ridgeway {
namespace {

// Covers the time in which a command notices its last replica, and the report of its first read.
constexpr Duration kIdleTimeout = 20s;
constexpr Duration kMaxDeferralTime = 10min;
constexpr Duration kDeferralLifetime = 10s;
// The reports show a scan as running within this time of its start.
constexpr Duration kScanReportDelay = 3s;

// Returns the cut ids of the scans that use the replica of `shard` on `node`.
std::set<uint64_t> ListRunningScans(const ClusterMap& map, const ReportTable& reports,
                                    GroupId shard, NodeId node) {
  std::set<uint64_t> cut_ids;
  const pb::NodeRecord* record = map.FindNode(node);
  const ReportTable::NodeEntry* entry = reports.FindNode(node);
  if (record == nullptr || !record->up() || entry == nullptr) return cut_ids;
  for (const pb::OpenCuts& cuts : entry->report.cuts()) {
    if (cuts.shard() != shard) continue;
    for (const uint64_t scan : cuts.running_scan_ids()) {
      // A new replica may replay a pin, but the command does not know that replica.
      if (scan != kRecentStartMarker && DecodeScanActivity(scan) != ScanActivity::kTransient)
        cut_ids.insert(DecodeScanCutId(scan));
    }
  }
  return cut_ids;
}

bool RemovesLastScanReplica(const ClusterMap& map, const ReportTable& reports,
                            const pb::GroupRecord& group, const std::vector<NodeId>& new_voters) {
  std::set<uint64_t> lost_cut_ids;
  for (const NodeId node : group.target_voters())
    lost_cut_ids.merge(ListRunningScans(map, reports, group.id(), node));
  for (const NodeId node : new_voters) {
    for (const uint64_t cut_id : ListRunningScans(map, reports, group.id(), node))
      lost_cut_ids.erase(cut_id);
  }
  return !lost_cut_ids.empty();
}

// A scan has another cut id on each shard, and may be reading any of them.
bool IsAnyScanReading(const ReportTable& reports) {
  return absl::c_any_of(reports.nodes(), [](const auto& node) {
    return absl::c_any_of(node.second->report.cuts(), [](const pb::OpenCuts& cuts) {
      return absl::c_any_of(cuts.running_scan_ids(), [](uint64_t scan) {
        return scan != kRecentStartMarker && DecodeScanActivity(scan) == ScanActivity::kReading;
      });
    });
  });
}

// `status` is not settled while a draining node has a replica. It cannot know of any other deferred
// move, so an operator could stop a host that still has a shard's majority.
bool RemovesDrainingNode(const ClusterMap& map, const pb::GroupRecord& group,
                         const std::vector<NodeId>& new_voters) {
  return absl::c_any_of(group.target_voters(), [&](NodeId node) {
    return map.FindNode(node)->lifecycle() == pb::NodeRecord::DRAINING &&
           !absl::c_linear_search(new_voters, node);
  });
}

// Stalled nodes include those that are down. Their replacement may be planned only after the move.
bool HasStalledVoter(const PlacementGroup& group) {
  return absl::c_any_of(group.stalled_nodes, [&](NodeId node) {
    return absl::c_linear_search(group.target_voters, node);
  });
}

}  // namespace

void ScanReplicaGuard::ExpireRecords(TimePoint now) {
  std::erase_if(deferrals_,
                [&](const auto& item) { return now >= item.second.last_time + kDeferralLifetime; });
  std::erase_if(destination_times_,
                [&](const auto& item) { return now >= item.second + kScanReportDelay; });
}

// A scan that no report shows yet may lack the replicas of all recent destinations. A new leader of
// the controller does not know those of its predecessor.
bool ScanReplicaGuard::MayFailUnreportedScan(TimePoint now, const ClusterMap& map,
                                             const pb::GroupRecord& group,
                                             const std::vector<NodeId>& new_voters) const {
  const bool knows_destinations = now >= first_round_time_.value_or(now) + kScanReportDelay;
  bool removes_running_voter = false;
  for (const NodeId node : group.target_voters()) {
    if (!absl::c_linear_search(new_voters, node)) {
      removes_running_voter |=
          map.FindNode(node)->up() && absl::c_linear_search(group.observed().voters(), node);
    } else if (knows_destinations && !destination_times_.contains({group.id(), node})) {
      return false;
    }
  }
  return removes_running_voter;
}

void ScanReplicaGuard::RecordPendingDestinations(TimePoint now, const PlacementInput& input) {
  for (const PlacementGroup& group : input.groups) {
    for (const NodeId node : group.target_voters) {
      if (!absl::c_linear_search(group.voters, node)) destination_times_[{group.id, node}] = now;
    }
  }
}

void ScanReplicaGuard::RemoveDeferredMoves(TimePoint now, const ClusterMap& map,
                                           const ReportTable& reports, const PlacementInput& input,
                                           std::vector<PlacementAction>& actions) {
  if (!first_round_time_) first_round_time_ = now;
  RecordPendingDestinations(now, input);
  ExpireRecords(now);
  // A deferred move takes a slot of its destination in each plan, which a rebuild may need.
  const bool needs_repair = absl::c_any_of(input.groups, HasStalledVoter);
  const auto is_deferred = [&](const pb::GroupRecord& group, const std::vector<NodeId>& voters) {
    // The command of a scan spools nothing for a shard that has only one replica.
    if (group.target_voters_size() < 2 || needs_repair ||
        !RemovesDrainingNode(map, group, voters) ||
        (!MayFailUnreportedScan(now, map, group, voters) &&
         !RemovesLastScanReplica(map, reports, group, voters))) {
      return false;
    }
    Deferral& deferral = deferrals_.try_emplace(group.id(), Deferral{now, now}).first->second;
    deferral.last_time = now;
    if (!HasTargetMembership(group, group.observed()) || IsAnyScanReading(reports))
      deferral.progress_time = now;
    return now < deferral.progress_time + kIdleTimeout &&
           now < deferral.start_time + kMaxDeferralTime;
  };
  std::erase_if(actions, [&](const PlacementAction& action) {
    const pb::GroupRecord* group = map.FindGroup(action.group);
    if (action.kind != PlacementAction::Kind::kChangeVoters || action.group == kControllerGroup ||
        group == nullptr) {
      return false;
    }
    if (is_deferred(*group, action.voters)) return true;
    for (const NodeId node : action.voters) {
      if (!absl::c_linear_search(group->target_voters(), node))
        destination_times_[{action.group, node}] = now;
    }
    return false;
  });
}

}  // namespace ridgeway
