#pragma once

#include <optional>

#include "node/local_replicas.h"
#include "node/read_relay/peer_load_sampler.h"
#include "node/read_relay/plan_publisher.h"

namespace ridgeway {

// The rate of one shard's reads at a follower or a relay.
struct RateReport {
  double rate = 0;
  TimePoint time;
};

// Measures the rate of each shard's frames. On a shard's leader it decides whether the shard is
// hot, and when its plan changes; elsewhere it reports the rate to the leader. It compares arrival
// rates with those of other nodes, because the queue of an overloaded host may be in the network.
class HotShardMonitor {
 public:
  // See NodeOptions::hot_read_rate.
  HotShardMonitor(EventLoop& loop, PeerMessenger& messenger, MapCopy& cluster,
                  const LocalReplicas& replicas, double hot_read_rate);

  // Requires that `shard` exists.
  void ObserveFrame(ShardId shard, std::string_view frame);

  void HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader);

  uint64_t GetPublishedPlanCount() const { return publisher_.published_count(); }

 private:
  // A shard that this node leads, while it is hot.
  struct HotState {
    double planned_rate = 0;
    double peak_rate = 0;  // Since `reviewed_at`.
    TimePoint published_at;
    TimePoint reviewed_at;
    std::vector<NodeId> targets;
    absl::btree_map<NodeId, TimePoint> silent_targets;  // With the time of their exclusion.
  };

  struct ShardLoad {
    double read_count = 0;  // In this tick.
    double local_read_rate = 0;
    double total_read_rate = 0;  // With the reports. 0 unless this node leads.
    RateReport sent_report;
    absl::btree_map<NodeId, RateReport> reports;
    std::optional<HotState> hot;
  };

  void StartTicks();
  void RunTick();
  double UpdateRates(TimePoint now);
  void UpdateFrameCost(Duration elapsed, double frame_count);
  void ReportRate(ShardId shard, ShardLoad& load, NodeId leader, TimePoint now);
  NodeId FindLeader(ShardId shard) const;
  double GetCapacity() const { return 1 / std::max(frame_cost_s_, 1e-9); }
  double GetNormalRate() const;
  double GetRatePerNode() const;

  void DetectHotShard(TimePoint now);
  void ReviewPlan(ShardId shard, ShardLoad& load, HotState& hot, TimePoint now);
  static bool ExcludeSilentTargets(const ShardLoad& load, HotState& hot, TimePoint now);
  void PublishPlan(ShardId shard, HotState& hot, double read_rate, TimePoint now);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  MapCopy& cluster_;
  const LocalReplicas& replicas_;
  const double hot_read_rate_;
  PeerLoadSampler peers_;
  PlanPublisher publisher_;

  absl::btree_map<ShardId, ShardLoad> shards_;
  double write_count_ = 0;  // In this tick.
  double write_rate_ = 0;
  double cold_rate_ = 0;    // Writes, and the reads of the led shards that are not hot.
  double normal_rate_ = 0;  // See GetNormalRate.
  size_t hot_count_ = 0;
  std::optional<TimePoint> overloaded_since_;
  Duration excess_delay_{};  // Since then, of a queue that is served at the hot rate.

  // The time that the loop is busy for each client frame, and the decaying sums that give it.
  double frame_cost_s_ = 0;
  double busy_sum_s_ = 0;
  double frame_sum_ = 0;
  Duration busy_time_{};

  TimePoint ticked_at_;
  Timer timer_;  // Runs only while there is load.
};

}  // namespace ridgeway
