#pragma once

#include <optional>

#include "node/local_replicas.h"
#include "node/read_relay/arrival_rate.h"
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
  void ObserveFrame(ShardId shard, std::string_view frame, TimePoint arrival);

  void HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader);

  // Without load, few clients would learn of it before the plan expires.
  void OnLeadershipAcquired(ShardId shard) {
    if (timer_.IsRunning()) publisher_.AnnounceLeadership(shard);
  }

  size_t CountHotShards() const;  // In the whole cluster.
  uint64_t GetPublishedPlanCount() const { return publisher_.published_count(); }

 private:
  // A shard that this node leads, while it is hot.
  struct HotState {
    double planned_rate = 0;
    double peak_rate = 0;            // Since `reviewed_at`.
    bool has_needed_relays = false;  // A review has found a long queue despite the plan.
    bool spares_leader = false;      // See ReadDemand::has_leader_backlog.
    bool had_queue = false;          // That has started the plan.
    TimePoint published_at;
    TimePoint reviewed_at;
    std::vector<NodeId> targets;
    absl::btree_map<NodeId, TimePoint> silent_targets;  // With the time of their exclusion.
  };

  struct ShardLoad {
    ArrivalRate reads;           // At this node.
    double total_read_rate = 0;  // With the reports. 0 unless this node leads.
    RateReport sent_report;
    absl::btree_map<NodeId, RateReport> reports;
    std::optional<HotState> hot;
  };

  // Moving averages of what this node serves.
  struct ServedLoad {
    double frame_rate = 0;
    double utilization = 0;

    // Returns the frame rate at a utilization of 1.
    double AddTick(const ServedLoad& tick, Duration time_constant);
  };

  void StartTicks();
  void RunTick();
  void UpdateRates(TimePoint now, Duration elapsed);
  void UpdateCapacity(Duration elapsed);
  void ReportRate(ShardId shard, ShardLoad& load, NodeId leader, TimePoint now);
  void CheckLeader(ShardId shard, NodeId leader, TimePoint now, Duration elapsed);
  NodeId FindLeader(ShardId shard) const;
  double GetNormalRate() const;
  double GetHotRate() const;
  ReadDemand CreateDemand(double read_rate) const;

  bool IsInGeneralOverload() const;
  void DetectQueuedShard(TimePoint now);
  void DetectHotShard(TimePoint now);
  HotState& StartPlan(ShardId shard, ShardLoad& load, double rise, TimePoint now, bool had_queue);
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
  ArrivalRate writes_;
  double cold_rate_ = 0;    // Writes, and the reads of the led shards that are not hot.
  double normal_rate_ = 0;  // See GetNormalRate.
  size_t hot_count_ = 0;
  std::optional<TimePoint> queue_queried_at_;  // While a shard that is not hot has a queue.
  TimePoint overload_recovery_end_;            // Until then, only a flood starts a plan.
  std::optional<TimePoint> overloaded_since_;
  Duration excess_delay_{};  // Since then, of a queue that is served at the hot rate.

  double frame_count_ = 0;  // Served in this tick, retries included.
  ServedLoad recent_load_;
  ServedLoad long_term_load_;
  double capacity_;  // The frame rate that would saturate the event loop.
  bool is_network_slow_ = false;
  Duration busy_time_{};

  TimePoint ticked_at_;
  Timer timer_;  // Runs only while there is load.
};

}  // namespace ridgeway
