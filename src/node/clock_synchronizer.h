#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "node/clock_attribution.h"
#include "node/cluster_map/map_copy.h"
#include "node/issue_time_file.h"
#include "node/local_replicas.h"
#include "node/rpc/peer_messenger.h"
#include "runtime/cluster_time.h"

namespace ridgeway {

// Keeps the node's ClusterTime, by reading the clocks of a few other nodes every second. The wall
// time is the median over the failure domains, because the nodes of one host share a clock. The
// issue time is the maximum over the nodes. See journal/design/cluster-time.md.
//
// An estimate of the wall time is confirmed once two independent clocks have agreed with it. The
// monotonic clock keeps it valid from then on, so it decides between two clocks that disagree.
class ClockSynchronizer final : public ClusterTime {
 public:
  // `on_estimated` may be null.
  ClockSynchronizer(EventLoop& loop, FileSystem& file_system, uint64_t cluster_id,
                    PeerMessenger& messenger, const MapCopy& copy, const LocalReplicas& replicas,
                    const std::string& boot_id,
                    std::function<void(const ClusterTime&)> on_estimated);

  // Blocks. Requires that `replicas` is open.
  void Start();

  void HandleQuery(NodeId sender, const pb::ClockQuery& query);
  void HandleAnswer(NodeId sender, const pb::ClockAnswer& answer);

  // Returns how far the node's own wall clock is ahead of the cluster's.
  Duration GetSkew() const { return ReadLocalOffset(loop_.Now()) - wall_offset_; }

  // True if two clocks disagree, and no confirmed estimate decides between them.
  bool is_tied() const { return is_tied_; }

  Duration GetWallTime(TimePoint now) const override;
  bool HasWallTime() const override { return has_wall_time_ || LeadsWithoutOtherClocks(); }
  std::optional<TimeBounds> GetWallTimeBounds(TimePoint now) const override;
  int64_t GetIssueTimeUs(TimePoint now) const override {
    return now.time_since_epoch() / 1us + issue_offset_us_;
  }
  void AdvanceIssueTime(int64_t time_us) override;
  bool IsSynchronized() const override { return loop_.Now() < synchronized_until_; }
  bool CanReportIssueTime() const override;

 private:
  // Here and below, an offset is a clock's time minus the local monotonic time.
  struct Reading {
    Duration wall_offset{};
    std::optional<Duration> confirmed_offset;
    TimePoint received_at;
    Duration wall_time{};
    Duration round_trip{};
  };

  void RunRound();
  void SendQueries();
  void AnswerQuery(NodeId sender, const pb::ClockQuery& query);
  void AddReading(NodeId sender, const pb::ClockAnswer& answer);
  void UpdateBootId(NodeId node, const std::string& boot_id);
  void EraseReadings(absl::FunctionRef<bool(NodeId)> predicate);
  std::vector<NodeId> ChoosePeers() const;
  void AddSuccessors(std::vector<NodeId>& peers) const;
  void EstimateWallTime();
  std::optional<Duration> FindConfirmedOffset() const;
  bool HasUnstoredStep() const;
  bool LeadsWithoutOtherClocks() const;
  void ExtendSynchronization(TimePoint end_time);
  Duration ReadLocalOffset(TimePoint now) const;

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const MapCopy& copy_;
  const LocalReplicas& replicas_;
  const std::function<void(const ClusterTime&)> on_estimated_;
  ClockAttribution attribution_;
  std::map<NodeId, Reading> readings_;
  Duration wall_offset_;
  bool is_confirmed_ = false;  // Of `wall_offset_`.
  int64_t issue_offset_us_ = 0;
  TimePoint issue_time_stepped_at_ = loop_.Now();
  IssueTimeFile issue_time_file_;
  bool is_tied_ = false;
  bool has_wall_time_ = false;
  bool has_replayed_logs_ = false;
  TimePoint synchronized_until_ = TimePoint::min();
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
