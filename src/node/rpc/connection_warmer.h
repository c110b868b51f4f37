#pragma once

#include <vector>

#include "controller/cluster_map.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

struct PeerLink {
  NodeId node = kNoNode;
  PeerPriority priority = PeerPriority::kUrgent;

  bool operator==(const PeerLink&) const = default;
};

// Returns the links that `local_node` keeps open: both priorities to every node that is up, as far
// as `max_link_count` and its share of its host's budget allow. The urgent priority comes first,
// and then the nodes with the nearest ids, so that both ends of a link select it.
std::vector<PeerLink> SelectWarmLinks(const ClusterMap& map, NodeId local_node,
                                      size_t max_link_count);

// Opens connections before they are needed, one at a time, and keeps them from becoming idle. The
// split of a hot directory needs many at once, when the node has no CPU for handshakes.
class ConnectionWarmer {
 public:
  ConnectionWarmer(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map,
                   size_t max_link_count);

 private:
  void SendKeepalive();

  PeerMessenger& messenger_;
  const ClusterMap& map_;
  const size_t max_link_count_;
  std::vector<PeerLink> links_;
  size_t next_index_ = 0;
  Timer timer_;
};

}  // namespace ridgeway
