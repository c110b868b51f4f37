#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <vector>

#include "node/health/fault_score.h"
#include "node/health/link_monitor.h"
#include "node/local_replicas.h"
#include "node/reporting/load_monitor.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Finds out whether this node keeps failing to do its part on time, and whether it is alone in
// that. Each sample scores the lateness of its timer, its share of a core, and the age of the
// oldest unsynced write. A healthy node sends nothing. One that suspects a fault probes its
// *witnesses*: the nodes that share a group with it, and a few others. Its network is as good as
// the link to the best of them.
//
// The fault is *local* if most witnesses have had none lately that could have the same cause,
// which excludes a general overload. The node then hands over its leaderships, without the
// controller; see also HealthTracker.
class HealthMonitor {
 public:
  struct Dependencies {
    EventLoop& loop;
    PeerMessenger& messenger;
    const ClusterMap& map;
    LocalReplicas& replicas;
    LoadMonitor& load_monitor;  // Gets the result.
    const LinkMonitor& link_monitor;
    std::function<std::vector<NodeId>()> get_replica_peers;
  };

  explicit HealthMonitor(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  void Start();

  // A datagram may have been lost, which starts the probes.
  void HandleMissedPing();

  void HandleProbe(NodeId sender, const pb::HealthProbe& probe);

 private:
  static constexpr size_t kTimeoutSampleCount = 4;

  struct Witness {
    std::bitset<kTimeoutSampleCount> unanswered_probes;  // Bit 0 is the latest.
    size_t probe_count = 0;
    FaultScore loss_score;
    TimePoint reply_expiry;
    bool has_io_fault = false;  // Of its disk or its network.
    bool is_short_of_cpu = false;
  };

  void TakeSample();
  void UpdateWitnesses();
  void ProbeWitnesses();
  FaultScore GetNetworkScore() const;
  bool IsCausedBySnapshot(Duration level, pb::NodeFault fault);
  void UpdateFault();
  pb::HealthProbe CreateProbe(uint64_t sequence) const;
  void SendProbe(NodeId peer, PeerPriority priority, const pb::HealthProbe& probe);

  const Dependencies dependencies_;
  TimePoint start_time_;
  TimePoint sample_time_;
  FaultScore cpu_score_;
  FaultScore disk_score_;
  pb::NodeFault fault_ = pb::NODE_FAULT_NONE;
  bool is_fault_local_ = false;
  TimePoint io_fault_expiry_;
  TimePoint cpu_shortage_expiry_;
  TimePoint unsuspected_at_;
  TimePoint snapshot_effect_expiry_;

  std::map<NodeId, Witness> witnesses_;  // Empty while no probes are sent.
  uint64_t sequence_ = 0;
  TimePoint probe_expiry_;
  TimePoint next_witness_update_;
  Timer timer_{dependencies_.loop};
};

}  // namespace ridgeway
