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

// Coalesces the messages of all groups into one packet for each peer and loop iteration.
class Outbox {
 public:
  Outbox(Transport& transport, const DiskWitness& witness)
      : transport_(transport), witness_(witness) {}

  void Add(NodeId peer, const Message& message);

  // Makes the next flush send a packet to `peer`, even if it has no message.
  void AddStamp(NodeId peer) { GetPacket(peer); }

  void Flush();

  // Sends `message` at once, in a packet of its own on the bulk lane.
  void SendBulk(NodeId peer, const Message& message);

 private:
  std::string& GetPacket(NodeId peer);
  void SendPacket(NodeId peer, PeerLane lane, std::string& packet);

  Transport& transport_;
  const DiskWitness& witness_;
  absl::flat_hash_map<NodeId, std::string> packets_;
  std::vector<NodeId> pending_peers_;
  std::string header_;
};

}  // namespace ridgeway::raft
