#include "node/cluster_map/relay_router.h"

#include <algorithm>

namespace ridgeway {

void RelayRouter::SendDown(NodeId destination, pb::RelayedMessage message) {
  Send(tree_.GetAncestors(destination), destination, std::move(message));
}

void RelayRouter::SendUp(NodeId destination, pb::RelayedMessage message) {
  std::vector<NodeId> relays = tree_.GetAncestors(messenger_.local_node());
  std::ranges::reverse(relays);
  Send(std::move(relays), destination, std::move(message));
}

void RelayRouter::Send(std::vector<NodeId> relays, NodeId destination, pb::RelayedMessage message) {
  if (destination == messenger_.local_node()) relays.clear();
  message.set_origin(messenger_.local_node());
  message.add_remaining_nodes(destination);
  message.mutable_remaining_nodes()->Add(relays.rbegin(), relays.rend());
  Forward(std::move(message));
}

void RelayRouter::Forward(pb::RelayedMessage message) {
  const NodeId next_node = *message.remaining_nodes().rbegin();
  message.mutable_remaining_nodes()->RemoveLast();
  pb::NodeMessage envelope;
  *envelope.mutable_relayed() = std::move(message);
  messenger_.SendNodeMessage(next_node, envelope);
}

}  // namespace ridgeway
