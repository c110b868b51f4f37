#pragma once

#include "node/cluster_map/relay_tree.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Passes a message between any two nodes along the edges of the relay tree, so that the
// controller's leader needs no connection to each node that it commands. A message is lost if a
// relay has failed.
class RelayRouter {
 public:
  RelayRouter(PeerMessenger& messenger, const RelayTree& tree)
      : messenger_(messenger), tree_(tree) {}

  // Through the ancestors of `destination`.
  void SendDown(NodeId destination, pb::RelayedMessage message);

  // Through the ancestors of the local node.
  void SendUp(NodeId destination, pb::RelayedMessage message);

  // Through `relays`, in that order.
  void Send(std::vector<NodeId> relays, NodeId destination, pb::RelayedMessage message);

  // Sends `message` to the next of its remaining nodes, of which it must have one.
  void Forward(pb::RelayedMessage message);

 private:
  PeerMessenger& messenger_;
  const RelayTree& tree_;
};

}  // namespace ridgeway
