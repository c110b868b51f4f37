#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <vector>

#include "node/health/link_congestion.h"
#include "node/local_replicas.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// A queue in the network delays no task of the node, so nothing else measures it. While clients use
// the node, this probes its peers for LinkCongestion, and passes the results to its replicas and to
// those peers. They affect only timeouts and pacing. An idle node sends nothing.
class LinkMonitor {
 public:
  struct Dependencies {
    EventLoop& loop;
    PeerMessenger& messenger;
    const ClusterMap& map;
    LocalReplicas& replicas;
    std::function<std::vector<NodeId>()> get_replica_peers;
  };

  explicit LinkMonitor(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  void CountClientFrame() {
    if (++frame_count_ == kFramesPerProbe && !timer_.IsRunning()) StartIfBusy();
  }

  void HandleMessage(NodeId sender, std::string_view body);

  bool IsCongested() const { return congestion_.IsActive(); }

  // False if only this link stays congested despite the send interval. Other traffic may fill it.
  bool IsCongestedByLoad() const;

 private:
  // Keeps the probes below a few percent of the traffic of a slow link.
  static constexpr uint64_t kFramesPerProbe = 25;

  enum class MessageType : uint8_t { kProbe, kReply, kNotice };

  struct PeerDelay {
    Duration delay;
    TimePoint expiry;
  };

  bool HasLongDelayAlone() const;
  void StartIfBusy();
  void StartTimer();
  Duration GetLoopDelay() const;
  void RunTick();
  void PublishResults();
  void ProbeNextPeer();
  void SendMessage(NodeId peer, MessageType type, uint64_t probe_id);

  const Dependencies dependencies_;
  LinkCongestion congestion_;
  std::vector<NodeId> remaining_peers_;  // Of the current round of probes.
  uint64_t frame_count_ = 0;
  TimePoint counted_since_;
  TimePoint next_tick_time_;
  Duration tick_lateness_{};  // Of the last tick.
  Duration published_send_interval_{};
  Duration announced_delay_{};                      // To all peers.
  absl::btree_map<NodeId, PeerDelay> peer_delays_;  // Of the peers that state a delay.
  Timer timer_{dependencies_.loop};
};

}  // namespace ridgeway
