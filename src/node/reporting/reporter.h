#pragma once

#include <map>
#include <optional>
#include <string>

#include "node/cluster_map/map_relay.h"
#include "node/local_replicas.h"
#include "node/reporting/client_version_table.h"
#include "node/reporting/controller_contact.h"
#include "node/reporting/load_monitor.h"
#include "node/reporting/report_relay.h"
#include "node/scrub/scrubber.h"

namespace ridgeway {

// Sends the node's report to the controller: periodically, and sooner on request. While the report
// stays the same, it sends only the node's id. The reply tells whether the node's copy of the map
// is current.
class Reporter {
 public:
  struct Dependencies {
    EventLoop& loop;
    const NodeOptions& options;
    const ClusterMap& map;
    ReportRelay& report_relay;
    LocalReplicas& replicas;
    const LoadMonitor& monitor;
    MapRelay& map_relay;
    const std::unique_ptr<Scrubber>& scrubber;
  };

  Reporter(NodeId local_node, const Dependencies& dependencies)
      : local_node_(local_node), dependencies_(dependencies), timer_(dependencies.loop) {}

  // Also starts the periodic reports.
  void ReportSoon();

  // Reports at once, without a relay.
  void HandleProbe() { SendReport(/*is_direct=*/true); }

  void OnMapChanged();

  // From now on the reports tell the controller not to give this node anything.
  void AnnounceStop();

  // Without route deltas.
  pb::NodeReport CreateReport();

  ClientVersionTable& client_versions() { return client_versions_; }

  // False if the last report failed, and before the first.
  bool IsControllerReachable() const { return is_controller_reachable_; }

  // See ControllerContact.
  std::optional<Duration> GetControllerSilence() const {
    return contact_.GetSilence(GetTimestamp());
  }
  Duration GetReplacementDelay() const { return dependencies_.options.replacement_delay; }

 private:
  ControllerContact::Timestamp GetTimestamp() const;
  bool HasUnreportedRoutes(ShardId shard, const pb::ShardSummary& summary) const;
  void AddOpenCuts(pb::NodeReport& report);
  void ScheduleReport();
  pb::ReportBatch CreateBatch(bool may_omit_report);
  void SendReport(bool is_direct);
  void HandleReply(const pb::ReportReply& reply, bool was_omitted);
  void SetHintsFromMap();
  void SetHints(const pb::BalancerHints& hints);
  void SetControllerReachable(bool is_reachable);

  const NodeId local_node_;
  const Dependencies dependencies_;
  bool is_urgent_ = false;
  bool is_in_flight_ = false;
  bool was_urgent_ = false;  // The last report.
  bool is_stopping_ = false;
  bool splits_hot_directories_ = false;
  bool is_controller_reachable_ = false;
  bool awaits_routes_ = false;  // The last report had a route delta.
  std::optional<uint64_t> first_controller_version_;
  ControllerContact contact_;
  ClientVersionTable client_versions_;
  uint64_t controller_term_ = 0;
  pb::BalancerHints controller_hints_;  // From the last reply.
  uint64_t hint_map_version_ = 0;       // The map version of that reply.
  uint64_t sequence_ = 0;
  std::string known_content_;  // Of the last full report. Empty if the controller may not have it.
  std::map<GroupId, TimePoint> ready_times_;  // When each replica was new or last unready.
  TimePoint next_refresh_time_;
  TimePoint last_report_time_;
  Timer timer_;
};

}  // namespace ridgeway
