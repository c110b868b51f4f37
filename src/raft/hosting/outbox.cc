#include "raft/hosting/outbox.h"

namespace ridgeway::raft {
namespace {

constexpr size_t kHeaderReserveBytes = sizeof(kPacketVersion) + kMaxDiskVersionBytes;

// A packet is sent early at this size, which also bounds the buffer that a peer keeps.
constexpr size_t kFullPacketBytes = 64 << 10;

// Leaves room for the header of the transport.
constexpr size_t kMaxDatagramPacketBytes = kMaxPeerDatagramBytes - 32;
// Only a single message makes a larger one, so that the small ones reach a peer without bundles.
constexpr size_t kMaxSmallPacketBytes = kMaxUnfragmentedPeerBytes - 32;

// With 30% loss, 3% of the packets then lose all their copies.
constexpr int kLossyLinkCopyCount = 3;

}  // namespace

void Outbox::Add(NodeId peer, const Message& message) {
  // A leader that receives nothing steps down, and its pre-vote tells the followers to elect at
  // once. Its TCP connections get no acknowledgements, so they have stopped sending by then.
  if (message.type == MessageType::kPreVote)
    SendAlone({peer, PeerPriority::kDatagramOnly}, message);
  if (message.type == MessageType::kAppend) append_bytes_ += message.payload.size();
  const size_t message_bytes = GetMaxEncodedBytes(message);
  const bool is_datagram = lossy_link_expiries_.contains(peer)
                               ? kHeaderReserveBytes + message_bytes <= kMaxSmallPacketBytes
                               : message.HasFlag(kDatagram) &&
                                     kHeaderReserveBytes + message_bytes <= kMaxDatagramPacketBytes;
  const Destination destination(peer,
                                is_datagram ? PeerPriority::kDatagram : PeerPriority::kUrgent);
  std::string& packet = GetPacket(destination);
  if (is_datagram && packet.size() > kHeaderReserveBytes &&
      packet.size() + message_bytes > kMaxSmallPacketBytes) {
    SendPacket(destination, packet);
    packet.resize(kHeaderReserveBytes);
  }
  AppendMessage(message, packet);
  if (packet.size() >= kFullPacketBytes) SendPacket(destination, packet);
}

void Outbox::Flush() {
  for (const Destination& destination : pending_destinations_) {
    std::string& packet = packets_[destination];
    if (!packet.empty()) SendPacket(destination, packet);
  }
  pending_destinations_.clear();
}

void Outbox::SendBulk(NodeId peer, const Message& message) {
  SendAlone({peer, PeerPriority::kBulk}, message);
}

void Outbox::ValidateAcknowledgement(NodeId peer, uint64_t boot_nonce) {
  const auto found = acknowledgements_.find(peer);
  if (found != acknowledgements_.end() && found->second.boot_nonce != boot_nonce) {
    acknowledgements_.erase(found);
  }
}

void Outbox::ExpireLossyLinks(TimePoint now) {
  absl::erase_if(lossy_link_expiries_, [now](const auto& link) { return link.second <= now; });
}

Message Outbox::CreateSupersededBootsMessage() const {
  const SupersededBoots& boots = rollback_detector_.GetSupersededBoots();
  return {.type = MessageType::kSupersededBoots,
          .nonce = boots.GetHash(),
          .payload = boots.GetEncoding()};
}

void Outbox::SendAlone(Destination destination, const Message& message) {
  std::string packet(kHeaderReserveBytes, '\0');
  AppendMessage(message, packet);
  SendPacket(destination, packet);
}

std::string& Outbox::GetPacket(Destination destination) {
  std::string& packet = packets_[destination];
  if (packet.empty()) {
    packet.resize(kHeaderReserveBytes);
    pending_destinations_.push_back(destination);
  }
  return packet;
}

// The header is written last, so that its disk version covers every acknowledgement in the packet.
void Outbox::SendPacket(Destination destination, std::string& packet) {
  header_.clear();
  AppendFixed(kPacketVersion, header_);
  AppendDiskVersion(rollback_detector_.GetOwnDiskVersion(), header_);
  const auto [peer, priority] = destination;
  const uint64_t hash = rollback_detector_.GetSupersededBoots().GetHash();
  if (hash == 0 || priority == PeerPriority::kDatagramOnly ||
      acknowledgements_[peer].hash == hash) {
    const size_t offset = kHeaderReserveBytes - header_.size();
    header_.copy(packet.data() + offset, header_.size());
    const std::string_view bytes = std::string_view(packet).substr(offset);
    transport_.Send(peer, priority, bytes);
    if (priority == PeerPriority::kDatagram && lossy_link_expiries_.contains(peer)) {
      for (int count = 1; count < kLossyLinkCopyCount; ++count) {
        transport_.Send(peer, PeerPriority::kDatagramOnly, bytes);
      }
    }
  } else {
    AppendMessage(CreateSupersededBootsMessage(), header_);
    packet.replace(0, kHeaderReserveBytes, header_);
    transport_.Send(peer, priority == PeerPriority::kBulk ? priority : PeerPriority::kUrgent,
                    packet);
  }
  packet.clear();
  if (packet.capacity() > 2 * kFullPacketBytes) packet.shrink_to_fit();
}

}  // namespace ridgeway::raft
