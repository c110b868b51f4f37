#include "raft/hosting/outbox.h"

namespace ridgeway::raft {
namespace {

// The version, the boot nonce and four varints.
constexpr size_t kHeaderReserveBytes = 1 + 8 + 4 * kMaxVarintBytes;

// A packet is sent early at this size, which also bounds the buffer that a peer keeps.
constexpr size_t kFullPacketBytes = 64 << 10;

}  // namespace

void Outbox::Add(NodeId peer, const Message& message) {
  std::string& packet = GetPacket(peer);
  AppendMessage(message, packet);
  if (packet.size() >= kFullPacketBytes) SendPacket(peer, PeerLane::kUrgent, packet);
}

void Outbox::Flush() {
  for (const NodeId peer : pending_peers_) {
    std::string& packet = packets_[peer];
    if (!packet.empty()) SendPacket(peer, PeerLane::kUrgent, packet);
  }
  pending_peers_.clear();
}

void Outbox::SendBulk(NodeId peer, const Message& message) {
  std::string packet(kHeaderReserveBytes, '\0');
  AppendMessage(message, packet);
  SendPacket(peer, PeerLane::kBulk, packet);
}

std::string& Outbox::GetPacket(NodeId peer) {
  std::string& packet = packets_[peer];
  if (packet.empty()) {
    packet.resize(kHeaderReserveBytes);
    pending_peers_.push_back(peer);
  }
  return packet;
}

// The header is written last, so that its stamp covers every acknowledgement in the packet.
void Outbox::SendPacket(NodeId peer, PeerLane lane, std::string& packet) {
  header_.clear();
  AppendFixed(kPacketVersion, header_);
  AppendDiskStamp(witness_.GetOwnStamp(), header_);
  const size_t offset = kHeaderReserveBytes - header_.size();
  header_.copy(packet.data() + offset, header_.size());
  transport_.Send(peer, lane, std::string_view(packet).substr(offset));
  packet.clear();
  if (packet.capacity() > 2 * kFullPacketBytes) packet.shrink_to_fit();
}

}  // namespace ridgeway::raft
