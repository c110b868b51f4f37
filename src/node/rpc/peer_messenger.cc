#include "node/rpc/peer_messenger.h"

#include <algorithm>
#include <map>

#include "base/coverage.h"
#include "base/name_hash.h"

namespace ridgeway {
namespace {

// Larger node messages are maps, and must not delay heartbeats.
constexpr size_t kMaxUrgentNodeMessageBytes = 64 << 10;

// The members of a group exchange at least five packets in this time.
constexpr Duration kAddressPinDuration = 1s;

PeerPriority ChoosePriority(const std::string& body) {
  return body.size() > kMaxUrgentNodeMessageBytes ? PeerPriority::kBulk : PeerPriority::kUrgent;
}

}  // namespace

PeerMessenger::PeerMessenger(EventLoop& loop, PeerNetwork& network, Handler& handler,
                             uint64_t cluster_id, NodeId local_node, const Address& local_address)
    : loop_(loop),
      network_(network),
      handler_(handler),
      cluster_id_(cluster_id),
      local_node_(local_node),
      local_address_(local_address),
      local_address_hash_(static_cast<uint32_t>(HashName(cluster_id, local_address.ToString()))) {}

void PeerMessenger::SendOnChannel(NodeId peer, PeerPriority priority, PeerChannel channel,
                                  std::string_view prefix, std::string_view body,
                                  bool carries_map) {
  if (peer == local_node_) {
    loop_.Defer(guard_.Wrap([this, channel, message = std::string(prefix).append(body)] {
      handler_.OnMessage(channel, local_node_, local_address_, message);
    }));
  } else if (const auto found = addresses_.find(peer);
             found != addresses_.end() && !found->second.is_revoked) {
    Transmit(found->second.current, peer, priority, channel, prefix, body,
             carries_map && found->second.may_lack_token_support);
  }
}

void PeerMessenger::BroadcastNodeMessage(const std::vector<NodeId>& peers,
                                         const pb::NodeMessage& message) {
  const std::string body = message.SerializeAsString();
  const bool carries_map = message.has_map_update() || message.has_map_snapshot_part();
  for (const NodeId peer : peers)
    SendOnChannel(peer, ChoosePriority(body), PeerChannel::kNode, {}, body, carries_map);
}

void PeerMessenger::SendNodeMessage(const Address& address, const pb::NodeMessage& message) {
  const std::string body = message.SerializeAsString();
  // A joiner of release 0.2.0 must be able to read its refusal.
  Transmit(address, kNoNode, ChoosePriority(body), PeerChannel::kNode, {}, body,
           /*omits_token=*/message.has_join_reply());
}

void PeerMessenger::SendLineage(const Address& address, const pb::LineageMessage& message) {
  Transmit(address, kNoNode, PeerPriority::kUrgent, PeerChannel::kLineage, {},
           message.SerializeAsString());
}

void PeerMessenger::SetJoinToken(NodeId node, uint64_t token) {
  const auto hash = static_cast<uint32_t>(token);  // A token is random and odd.
  if (node != local_node_) {
    addresses_[node].token_hash = hash;
  } else if (local_token_hash_.value_or(0) == 0) {  // A map of another history does not change it.
    local_token_hash_ = hash;
  }
}

void PeerMessenger::Transmit(const Address& address, NodeId receiver, PeerPriority priority,
                             PeerChannel channel, std::string_view prefix, std::string_view body,
                             bool omits_token) {
  header_.clear();
  AppendEnvelope({channel, cluster_id_, local_node_, receiver, local_address_hash_,
                  omits_token ? std::nullopt : local_token_hash_},
                 header_);
  header_.append(prefix);
  network_.Send(address, priority, header_, body);
}

void PeerMessenger::Receive(const Address& sender_address, std::string_view message) {
  const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(message);
  if (!envelope) {
    ++dropped_message_count_;
    return;
  }
  const bool is_for_any_node =
      envelope->receiver == kNoNode &&
      (envelope->channel == PeerChannel::kNode || envelope->channel == PeerChannel::kLineage);
  if (is_for_any_node && envelope->cluster_id == 0) {
    return handler_.OnMessage(PeerChannel::kNode, kNoNode, sender_address, message);
  }
  if (envelope->cluster_id == cluster_id_ && envelope->sender == kNoNode &&
      envelope->receiver == local_node_ && envelope->channel == PeerChannel::kNode) {
    pb::NodeMessage parsed;  // From an AddressExchange.
    if (parsed.ParseFromArray(message.data(), message.size())) {
      return HandleMovedNodes(parsed.moved_nodes());
    }
  }
  if (envelope->cluster_id != cluster_id_ || envelope->sender == kNoNode ||
      (envelope->sender == local_node_ && envelope->channel != PeerChannel::kLineage) ||
      (envelope->receiver != local_node_ && !is_for_any_node)) {
    RIDGEWAY_COVER("node.misaddressed_message");
    ++dropped_message_count_;
    return;
  }
  PeerAddress& sender = addresses_[envelope->sender];
  const uint32_t token_hash = envelope->token_hash.value_or(0);
  const bool is_other_node =
      token_hash != 0 && sender.token_hash != 0 && token_hash != sender.token_hash;
  // Another history may have issued an id of a revoked range, which only the lineage shows.
  if (!is_other_node && (sender.is_revoked || (IsInRevokedRange(envelope->sender) &&
                                               envelope->channel != PeerChannel::kLineage))) {
    RIDGEWAY_COVER("node.message_of_revoked_node");
    ++dropped_message_count_;
    pb::NodeMessage notice;
    notice.set_revocation_notice(true);
    handler_.DescribeRevocation(envelope->sender, notice);
    return Transmit(sender_address, envelope->sender, PeerPriority::kUrgent, PeerChannel::kNode, {},
                    notice.SerializeAsString(), /*omits_token=*/!envelope->token_hash);
  }
  if (envelope->channel == PeerChannel::kLineage) {
    return handler_.OnMessage(envelope->channel, envelope->sender, sender_address, message);
  }
  if (is_other_node) {
    ++dropped_message_count_;
    return handler_.OnJoinTokenMismatch(sender_address);
  }
  const TimePoint now = loop_.Now();
  if (envelope->address_hash != sender.pin.address_hash && now < sender.pin.expiry_time) {
    ++dropped_message_count_;
    return handler_.OnAddressConflict(
        envelope->sender, sender_address, sender.pin.address,
        envelope->channel == PeerChannel::kNode ? message : std::string_view());
  }
  sender.pin = {envelope->address_hash, sender_address, now + kAddressPinDuration};
  sender.current = sender_address;
  sender.is_from_peer = true;
  sender.may_lack_token_support = !envelope->token_hash;
  handler_.OnMessage(envelope->channel, envelope->sender, sender_address, message);
}

void PeerMessenger::SetMappedAddress(NodeId peer, const std::string& address) {
  const auto known = addresses_.find(peer);
  if (known != addresses_.end() && known->second.mapped == address &&
      (known->second.is_from_peer || known->second.is_revoked)) {
    return;
  }
  if (const Result<Address> parsed = Address::Parse(address); parsed.ok()) {
    PeerAddress& record = addresses_[peer];
    record.current = record.parsed_mapped = *parsed;
    record.mapped = address;
    record.is_revoked = record.is_from_peer = false;
  }
}

std::string PeerMessenger::GetCurrentAddress(const pb::NodeRecord& node) const {
  if (node.id() == local_node_) return local_address_.ToString();
  const auto known = addresses_.find(node.id());
  return known == addresses_.end() ? node.address() : known->second.current.ToString();
}

std::optional<Address> PeerMessenger::FindAddress(NodeId peer) const {
  const auto known = addresses_.find(peer);
  return known == addresses_.end() ? std::nullopt : std::optional(known->second.current);
}

void PeerMessenger::SendMovedNodes(NodeId peer) {
  std::map<NodeId, Address> moved_addresses;
  for (const auto& [node, known] : addresses_) {
    const Address& address = node == local_node_ ? local_address_ : known.current;
    if ((node == local_node_ || known.is_from_peer) && node != peer && !known.mapped.empty() &&
        address != known.parsed_mapped) {
      moved_addresses[node] = address;
    }
  }
  if (moved_addresses.empty()) return;
  pb::NodeMessage message;
  for (const auto& [node, address] : moved_addresses) {
    pb::ReplicaLocation& location = *message.mutable_moved_nodes()->add_nodes();
    location.set_node(node);
    location.set_address(address.ToString());
  }
  SendNodeMessage(peer, message);
}

void PeerMessenger::HandleMovedNodes(const pb::MovedNodes& moved) {
  for (const pb::ReplicaLocation& location : moved.nodes()) {
    const Result<Address> address = Address::Parse(location.address());
    if (!address.ok()) continue;
    PeerAddress& known = addresses_[location.node()];
    if (!known.is_from_peer) known.current = *address;
  }
}

void PeerMessenger::ClearRevocations() {
  for (auto& [node, known] : addresses_) known.is_revoked = false;
  revoked_ranges_.clear();
}

bool PeerMessenger::IsInRevokedRange(NodeId peer) const {
  return std::ranges::any_of(revoked_ranges_, [&](const auto& range) {
    return range.first <= peer && peer <= range.second;
  });
}

std::set<std::string> PeerMessenger::ListPeerAddresses() const {
  std::set<std::string> addresses;
  for (const auto& [node, known] : addresses_) {
    if (known.is_revoked || IsInRevokedRange(node)) continue;
    if (known.current != Address()) addresses.insert(known.current.ToString());
    if (!known.mapped.empty()) addresses.insert(known.mapped);
  }
  return addresses;
}

std::vector<NodeId> PeerMessenger::FindNodesAt(const Address& address) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, known] : addresses_) {
    if (known.current == address && node != local_node_) nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace ridgeway
