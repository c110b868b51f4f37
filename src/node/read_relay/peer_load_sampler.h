#pragma once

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

  bool HasRecentSample() const;
  NodeLoadSample GetMedianLoad() const;
  Duration round_trip() const { return round_trip_; }

 private:
  struct PeerSample {
    NodeId node = kNoNode;
    NodeLoadSample load;
  };

  void SendLoad(NodeId peer, HotReadMessage type, uint64_t query_time_ns);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const ClusterMap& map_;
  NodeLoadSample local_load_;
  double queried_frame_rate_ = 0;  // The local one at `queried_at_`.
  TimePoint queried_at_;
  TimePoint sampled_at_;
  std::vector<PeerSample> samples_;  // Of distinct nodes, oldest first.
  Duration round_trip_{};
};

}  // namespace ridgeway
