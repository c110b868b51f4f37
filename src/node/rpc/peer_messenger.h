#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "node/rpc/peer_envelope.h"
#include "protocol/node.pb.h"
#include "raft/transport.h"
#include "runtime/event_loop.h"
#include "runtime/peer_network.h"

namespace ridgeway {

// Addresses messages by node id. It drops what is meant for another node or cluster, and learns
// each peer's address from the cluster map and from the peer's own messages.
class PeerMessenger final : public raft::Transport {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // `sender` is kNoNode only for a joining node, and then the channel is kNode.
    virtual void OnMessage(PeerChannel channel, NodeId sender, const Address& sender_address,
                           std::string_view body) = 0;

    // A message of `peer` from `refused_address` was dropped, because `peer` has just sent another
    // from `pinned_address`. `node_message` is its body if its channel is kNode, and else empty.
    virtual void OnAddressConflict(NodeId /*peer*/, const Address& /*refused_address*/,
                                   const Address& /*pinned_address*/,
                                   std::string_view /*node_message*/) {}

    // A message was dropped, because its sender has the id of another node.
    virtual void OnJoinTokenMismatch(const Address& /*sender_address*/) {}

    // Completes the `notice` that answers a message of the revoked `peer`.
    virtual void DescribeRevocation(NodeId /*peer*/, pb::NodeMessage& /*notice*/) {}
  };

  PeerMessenger(EventLoop& loop, PeerNetwork& network, Handler& handler, uint64_t cluster_id,
                NodeId local_node, const Address& local_address);

  NodeId local_node() const { return local_node_; }
  const Address& local_address() const { return local_address_; }
  uint64_t cluster_id() const { return cluster_id_; }
  uint64_t dropped_message_count() const { return dropped_message_count_; }

  // Sends the concatenation of `prefix` and `body`, or drops it if the address is unknown. A
  // message to the local node skips the network, and arrives later in this loop iteration. With
  // `carries_map`, release 0.2.0 can read it, and so learn that the cluster has a later version.
  void SendOnChannel(NodeId peer, PeerPriority priority, PeerChannel channel,
                     std::string_view prefix, std::string_view body, bool carries_map = false);

  void Send(NodeId peer, PeerPriority priority, std::string_view message) override {
    SendOnChannel(peer, priority, PeerChannel::kRaft, {}, message);
  }

  void BroadcastNodeMessage(const std::vector<NodeId>& peers, const pb::NodeMessage& message);

  void SendNodeMessage(NodeId peer, const pb::NodeMessage& message) {
    BroadcastNodeMessage({peer}, message);
  }

  // To whichever node is at `address`.
  void SendNodeMessage(const Address& address, const pb::NodeMessage& message);

  // The receiver accepts it whatever the sender's join token and address are.
  void SendLineage(const Address& address, const pb::LineageMessage& message);

  // Requires kJoinTokenFeatureVersion. `node` may be the local one. A `token` of 0 is unknown.
  void SetJoinToken(NodeId node, uint64_t token);

  void Receive(const Address& sender_address, std::string_view message);

  // Takes effect unless the map has given the same `address` before, and the peer has sent a
  // message since.
  void SetMappedAddress(NodeId peer, const std::string& address);

  // Returns the address to which the messages for `node` go, or else that of the record.
  std::string GetCurrentAddress(const pb::NodeRecord& node) const;

  std::optional<Address> FindAddress(NodeId peer) const;

  // Sends `peer` a pb::MovedNodes, unless no node has moved.
  void SendMovedNodes(NodeId peer);

  // Adopts the addresses of the nodes that have sent this one no message.
  void HandleMovedNodes(const pb::MovedNodes& moved);

  // Accepts the next message of `peer` from any address.
  void UnpinAddress(NodeId peer) { addresses_[peer].pin = {}; }

  // From now on, sends `peer` nothing but a revocation notice for each of its messages.
  void RevokePeer(NodeId peer) { addresses_[peer].is_revoked = true; }
  // The same for the ids from `first_peer` to `last_peer`.
  void RevokePeerRange(NodeId first_peer, NodeId last_peer) {
    revoked_ranges_.emplace(first_peer, last_peer);
  }
  void ClearRevocations();

  // Returns the mapped and the current addresses of the peers that are not revoked.
  std::set<std::string> ListPeerAddresses() const;

  // Returns, in sorted order, the nodes that were last seen at `address`.
  std::vector<NodeId> FindNodesAt(const Address& address) const;

 private:
  // The only advertised address with which a peer's messages are accepted until `expiry_time`.
  struct AddressPin {
    uint32_t address_hash = 0;  // See PeerEnvelope.
    Address address;            // Of the last message's connection.
    TimePoint expiry_time;
  };

  struct PeerAddress {
    Address current;
    std::string mapped;
    bool is_revoked = false;
    bool is_from_peer = false;  // `current` is the origin of its last message.
    Address parsed_mapped;
    AddressPin pin;
    uint32_t token_hash = 0;
    // Its last message had no token hash.
    bool may_lack_token_support = false;
  };

  bool IsInRevokedRange(NodeId peer) const;
  void Transmit(const Address& address, NodeId receiver, PeerPriority priority, PeerChannel channel,
                std::string_view prefix, std::string_view body, bool omits_token = false);

  EventLoop& loop_;
  PeerNetwork& network_;
  Handler& handler_;
  const uint64_t cluster_id_;
  const NodeId local_node_;
  const Address local_address_;
  const uint32_t local_address_hash_;
  std::optional<uint32_t> local_token_hash_;
  absl::flat_hash_map<NodeId, PeerAddress> addresses_;
  std::set<std::pair<NodeId, NodeId>> revoked_ranges_;
  std::string header_;
  uint64_t dropped_message_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace ridgeway
