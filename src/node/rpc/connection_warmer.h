#pragma once

#include "controller/cluster_map.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Keeps both connections to every other node open, if the cluster is small enough for that. The
// split of a hot directory needs many of them at once, when the node has no CPU for handshakes.
class ConnectionWarmer {
 public:
  ConnectionWarmer(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map)
      : messenger_(messenger), map_(map), timer_(loop) {
    ScheduleKeepalives();
  }

 private:
  static constexpr size_t kMaxNodeCount = 32;  // Their TLS sessions take about 4 MiB.
  static constexpr Duration kInterval = 2s;

  void ScheduleKeepalives() {
    timer_.Start(kInterval, [this] {
      SendKeepalives();
      ScheduleKeepalives();
    });
  }

  void SendKeepalives() {
    std::vector<NodeId> nodes;
    for (const auto& [id, node] : map_.nodes()) {
      if (node.up()) nodes.push_back(id);
      if (nodes.size() > kMaxNodeCount) return;
    }
    for (const NodeId node : nodes) {
      for (const PeerPriority priority : {PeerPriority::kUrgent, PeerPriority::kBulk}) {
        messenger_.SendOnChannel(node, priority, PeerChannel::kNode, {}, {});
      }
    }
  }

  PeerMessenger& messenger_;
  const ClusterMap& map_;
  Timer timer_;
};

}  // namespace ridgeway
