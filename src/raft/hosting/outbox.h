#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "raft/core/message.h"
#include "raft/hosting/disk_witness.h"
#include "raft/transport.h"

namespace ridgeway::raft {

// A packet is this version, the sender's DiskStamp, and any number of messages.
inline constexpr uint8_t kPacketVersion = 1;

// Coalesces the messages of all groups into one packet for each peer, lane and flush.
class Outbox {
 public:
  Outbox(Transport& transport, const DiskWitness& witness)
      : transport_(transport), witness_(witness) {}

  void Add(NodeId peer, const Message& message);

  // Makes the next flush send a packet to `peer`, even if it has no message.
  void AddStamp(NodeId peer) { GetPacket({peer, PeerLane::kUrgent}); }

  void Flush();

  // Sends `message` at once, in a packet of its own on the bulk lane.
  void SendBulk(NodeId peer, const Message& message);

 private:
  using Destination = std::pair<NodeId, PeerLane>;

  std::string& GetPacket(Destination destination);
  void SendPacket(Destination destination, std::string& packet);

  Transport& transport_;
  const DiskWitness& witness_;
  absl::flat_hash_map<Destination, std::string> packets_;
  std::vector<Destination> pending_destinations_;
  std::string header_;
};

}  // namespace ridgeway::raft
