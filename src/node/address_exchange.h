#pragma once

#include <map>
#include <utility>

#include "node/node_options.h"
#include "node/rpc/peer_envelope.h"
#include "protocol/node.pb.h"

namespace ridgeway {

// Lets members that have moved find each other through a seed that has not joined, and that cannot
// join before they do. See pb::MovedNodes.
class AddressExchange {
 public:
  explicit AddressExchange(const NodeRuntime& runtime) : runtime_(runtime) {}

  // Answers with the addresses of the other nodes of the sender's cluster that have recently asked.
  void HandleMapFetch(const Address& sender_address, const PeerEnvelope& envelope);

 private:
  struct Contact {
    Address address;
    TimePoint expiry_time;
  };

  const NodeRuntime runtime_;
  std::map<std::pair<uint64_t, NodeId>, Contact> contacts_;  // By cluster id and node.
};

}  // namespace ridgeway
