#include "node/address_exchange.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr Duration kContactLifetime = 60s;
constexpr size_t kMaxContactCount = 1024;

}  // namespace

void AddressExchange::HandleMapFetch(const Address& sender_address, const PeerEnvelope& envelope) {
  const TimePoint now = runtime_.loop.Now();
  const std::pair sender_key(envelope.cluster_id, envelope.sender);
  std::erase_if(contacts_, [&](const auto& item) {
    return item.first == sender_key || item.second.expiry_time <= now;
  });
  pb::NodeMessage message;
  for (const auto& [key, contact] : contacts_) {
    if (key.first != envelope.cluster_id) continue;
    pb::ReplicaLocation& location = *message.mutable_moved_nodes()->add_nodes();
    location.set_node(key.second);
    location.set_address(contact.address.ToString());
  }
  if (contacts_.size() >= kMaxContactCount) {
    contacts_.erase(std::ranges::min_element(
        contacts_, {}, [](const auto& item) { return item.second.expiry_time; }));
  }
  contacts_[sender_key] = {sender_address, now + kContactLifetime};
  if (!message.has_moved_nodes()) return;
  std::string header;
  AppendEnvelope({.cluster_id = envelope.cluster_id, .receiver = envelope.sender}, header);
  runtime_.peer_network.Send(sender_address, PeerPriority::kUrgent, header,
                             message.SerializeAsString());
}

}  // namespace ridgeway
