#pragma once

#include <string_view>

#include "base/ids.h"
#include "runtime/peer_network.h"

namespace ridgeway::raft {

// Carries messages between the hosts of different nodes, with the guarantees of PeerNetwork.
class Transport {
 public:
  virtual ~Transport() = default;

  // Queues `message` for Host::HandleMessage on `peer`, or drops it, as when the address of `peer`
  // is unknown. Never calls the host. `peer` is never the local node. The receiver must drop a
  // message that is addressed to another node id, since a new node may reuse an address.
  virtual void Send(NodeId peer, PeerPriority priority, std::string_view message) = 0;
};

}  // namespace ridgeway::raft
