#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "raft/core/message.h"
#include "raft/hosting/rollback_detector.h"
#include "raft/transport.h"

namespace ridgeway::raft {

// A packet is this version, the sender's DiskVersion, and any number of messages.
inline constexpr uint8_t kPacketVersion = 1;

// Coalesces the messages of all groups into one packet for each peer, priority and flush.
class Outbox {
 public:
  Outbox(Transport& transport, const RollbackDetector& rollback_detector)
      : transport_(transport), rollback_detector_(rollback_detector) {}

  void Add(NodeId peer, const Message& message);

  // Makes the next flush send a packet to `peer`, even if it has no message.
  void AddDiskVersion(NodeId peer) { GetPacket({peer, PeerPriority::kUrgent}); }

  void Flush();

  // Sends `message` at once, in a packet of its own on the bulk priority.
  void SendBulk(NodeId peer, const Message& message);

 private:
  using Destination = std::pair<NodeId, PeerPriority>;

  std::string& GetPacket(Destination destination);
  void SendAlone(Destination destination, const Message& message);
  void SendPacket(Destination destination, std::string& packet);

  Transport& transport_;
  const RollbackDetector& rollback_detector_;
  absl::flat_hash_map<Destination, std::string> packets_;
  std::vector<Destination> pending_destinations_;
  std::string header_;
};

}  // namespace ridgeway::raft
