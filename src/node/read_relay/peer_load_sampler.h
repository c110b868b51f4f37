#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "controller/cluster_map.h"
#include "node/read_relay/messages.h"

namespace ridgeway {

// The load that a node would have if no reads were spread. Spreading does not change it, so the
// decisions that depend on it do not oscillate.
struct NodeLoadSample {
  double frame_rate = 0;   // Client frames a second.
  double utilization = 0;  // Of the event loop.
};

// Returns the nodes that are up, except for `local_node`.
std::vector<NodeId> GetLivePeers(const ClusterMap& map, NodeId local_node);

// Estimates the load of a typical node, by exchanging samples with random peers.
class PeerLoadSampler {
 public:
  static constexpr size_t kSampleCount = 11;

  PeerLoadSampler(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map)
      : loop_(loop), messenger_(messenger), map_(map) {}

  // Also queries a peer at intervals, unless this node is quiet. `served_rate` is
  // `load.frame_rate` without the corrections for queues and stalls.
  void SetLocalLoad(const NodeLoadSample& load, double served_rate);

  void HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader);

  // For the first attempt of each client frame.
  void ObserveFrame(TimePoint arrival) {
    // Each shard has queues of its own, so a prompt frame does not show that the node has none.
    const TimePoint now = loop_.Now();
    if (now - arrival >= kMinQueueDelay) queue_expiry_ = now + 2 * kMinQueueDelay;
  }

  void QueryPeers(size_t count);

  // For a sample that is not from a random peer.
  void RecordFrameRate(NodeId node, double frame_rate) {
    known_rates_[node] = {frame_rate, loop_.Now()};
  }

  // Returns the nodes whose recent sample exceeds `frame_rate`.
  absl::btree_set<NodeId> FindLoadedNodes(double frame_rate);

  // The median of the recent samples.
  NodeLoadSample GetTypicalLoad() const;

  // Returns true if half of the sampled peers were queried since `since`, and did not share the
  // rise of this node's load.
  bool IsRiseLocal(TimePoint since) const;

  // Returns true if two thirds of them were queried since `since`, and had no queue.
  bool IsQueueLocal(TimePoint since) const;

  const NodeLoadSample& local_load() const { return local_load_; }
  Duration round_trip() const { return round_trip_; }

 private:
  static constexpr Duration kMinQueueDelay = 3ms;

  struct PeerSample {
    NodeId node = kNoNode;
    TimePoint queried_at;
    NodeLoadSample load;
    bool shares_rise = false;
    bool has_queue = false;
  };

  void AnswerQuery(NodeId peer, ByteReader& reader);
  void RecordAnswer(NodeId peer, ByteReader& reader);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const ClusterMap& map_;
  NodeLoadSample local_load_;
  double served_rate_ = 0;
  // Its moving averages until `updated_at_`. The baseline is the slower one.
  double average_frame_rate_ = 0;
  double baseline_frame_rate_ = 0;
  TimePoint queue_expiry_;  // Until then, this node reports a queue.
  TimePoint updated_at_;
  TimePoint queried_at_;
  size_t peer_count_ = 0;
  std::vector<PeerSample> samples_;  // Of distinct nodes, oldest first.
  absl::btree_map<NodeId, std::pair<double, TimePoint>> known_rates_;
  Duration round_trip_{};
};

}  // namespace ridgeway
