#pragma once

#include <optional>

#include "node/load_monitor.h"
#include "node/map_relay.h"
#include "node/replica_set.h"
#include "raft/group_caller.h"

namespace ridgeway {

// Sends the node's report to the controller: periodically, and sooner on request, with at most one
// in flight. The reply tells whether the node's copy of the map is current.
class Reporter {
 public:
  struct Dependencies {
    EventLoop& loop;
    const NodeOptions& options;
    const ClusterMap& map;
    raft::GroupCaller& caller;
    ReplicaSet& replicas;
    const LoadMonitor& monitor;
    MapRelay& relay;
  };

  Reporter(NodeId local_node, const Dependencies& dependencies)
      : local_node_(local_node), dependencies_(dependencies), timer_(dependencies.loop) {}

  // Also starts the periodic reports.
  void ReportSoon();

  void OnMapChanged();

  // From now on the reports tell the controller not to give this node anything.
  void AnnounceStop();

  // Without route deltas.
  pb::NodeReport CreateReport() const;

  // False if the last report failed, and before the first.
  bool IsControllerReachable() const { return is_controller_reachable_; }

 private:
  bool HasUnreportedRoutes(const pb::GroupReport& group) const;
  void ScheduleReport();
  void SendReport();
  void HandleReply(const Result<pb::ControllerReply>& reply);

  const NodeId local_node_;
  const Dependencies dependencies_;
  bool is_urgent_ = false;
  bool is_in_flight_ = false;
  bool is_stopping_ = false;
  bool is_controller_reachable_ = false;
  bool awaits_routes_ = false;  // The last report had a route delta.
  std::optional<uint64_t> first_controller_version_;
  TimePoint last_report_time_;
  Timer timer_;
};

}  // namespace ridgeway
