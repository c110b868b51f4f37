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
  PeerLoadSampler(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map)
      : loop_(loop), messenger_(messenger), map_(map) {}

  // Queries one peer now and then, and several if `load` has risen: if it rises on all nodes at
  // once, each must learn so before it concludes that it is hot. A quiet node sends nothing.
  void SetLocalLoad(const NodeLoadSample& load);

  void HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader);

  void QuerySeveralPeers();

  // For a sample that is not from a random peer.
  void RecordFrameRate(NodeId node, double frame_rate) {
    known_rates_[node] = {frame_rate, loop_.Now()};
  }

  // Returns the nodes whose recent sample exceeds `frame_rate`.
  absl::btree_set<NodeId> FindLoadedNodes(double frame_rate);

  // Follows a rise of the median at once, and a fall slowly.
  NodeLoadSample GetTypicalLoad() const;

  // Returns true if the other nodes have not shared a local rise that began at `since`.
  bool IsRiseLocal(TimePoint since) const;

  Duration round_trip() const { return round_trip_; }

 private:
  struct PeerSample {
    NodeId node = kNoNode;
    NodeLoadSample load;
    TimePoint queried_at;  // Zero unless this node asked for it.
  };

  NodeLoadSample GetMedianLoad() const;
  void QueryPeers(size_t count);
  void SendLoad(NodeId peer, HotReadMessage type, uint64_t query_time_ns);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const ClusterMap& map_;
  NodeLoadSample local_load_;
  double queried_frame_rate_ = 0;  // The local one at `queried_at_`.
  TimePoint queried_at_;
  TimePoint sampled_at_;
  std::vector<PeerSample> samples_;  // Of distinct nodes, oldest first.
  absl::btree_map<NodeId, std::pair<double, TimePoint>> known_rates_;
  double average_frame_rate_ = 0;  // Of the median, until `updated_at_`.
  TimePoint updated_at_;
  TimePoint general_rise_at_;
  Duration round_trip_{};
};

}  // namespace ridgeway
