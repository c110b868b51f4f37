#pragma once

#include <map>
#include <optional>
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
  void HandleMapFetch(const Address& sender_address, const PeerEnvelope& envelope,
                      const pb::MapFetch& fetch);

  // Returns a random one of those nodes that have this node in their `seeds`. Returns nothing if
  // they belong to several clusters.
  std::optional<Address> ChooseJoinContact() const;

 private:
  struct Contact {
    Address address;
    TimePoint expiry_time;
    bool has_local_seed = false;
  };

  const NodeRuntime runtime_;
  std::map<std::pair<uint64_t, NodeId>, Contact> contacts_;  // By cluster id and node.
};

}  // namespace ridgeway
