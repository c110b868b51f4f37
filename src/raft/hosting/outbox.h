#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>
#include <vector>

#include "raft/core/message.h"
#include "raft/hosting/rollback_detector.h"
#include "raft/transport.h"

namespace ridgeway::raft {

// A packet is this version, the sender's DiskVersion, and any number of messages.
inline constexpr uint8_t kPacketVersion = 1;

// Coalesces the messages of all groups into one packet for each peer, priority and flush. Each
// packet starts with a kSupersededBoots until the peer has acknowledged that. So a node that counts
// this one toward a quorum counts no boot that this one knows to be superseded.
class Outbox {
 public:
  Outbox(Transport& transport, const RollbackDetector& rollback_detector)
      : transport_(transport), rollback_detector_(rollback_detector) {}

  void Add(NodeId peer, const Message& message);

  // Makes the next flush send a packet to `peer`, even if it has no message.
  void AddDiskVersion(NodeId peer) { GetPacket({peer, PeerPriority::kUrgent}); }

  void Flush();

  // Returns the payload bytes of the appends since the last call.
  size_t TakeAppendBytes() { return std::exchange(append_bytes_, 0); }

  // Sends `message` at once, in a packet of its own on the bulk priority.
  void SendBulk(NodeId peer, const Message& message);

  // The boot `boot_nonce` of `peer` has merged the SupersededBoots with `hash`.
  void RecordAcknowledgement(NodeId peer, uint64_t boot_nonce, uint64_t hash) {
    acknowledgements_[peer] = {boot_nonce, hash};
  }

  // Drops the acknowledgement of `peer`, unless it is from the boot `boot_nonce`.
  void ValidateAcknowledgement(NodeId peer, uint64_t boot_nonce);

  // See Host::MarkLinkLossy.
  void MarkLinkLossy(NodeId peer, TimePoint expiry) { lossy_link_expiries_[peer] = expiry; }
  void ExpireLossyLinks(TimePoint now);

  Message CreateSupersededBootsMessage() const;

 private:
  using Destination = std::pair<NodeId, PeerPriority>;

  struct Acknowledgement {
    uint64_t boot_nonce = 0;
    uint64_t hash = 0;
  };

  std::string& GetPacket(Destination destination);
  void SendAlone(Destination destination, const Message& message);
  void SendPacket(Destination destination, std::string& packet);

  Transport& transport_;
  const RollbackDetector& rollback_detector_;
  absl::flat_hash_map<Destination, std::string> packets_;
  std::vector<Destination> pending_destinations_;
  absl::flat_hash_map<NodeId, Acknowledgement> acknowledgements_;
  absl::flat_hash_map<NodeId, TimePoint> lossy_link_expiries_;
  std::string header_;
  size_t append_bytes_ = 0;
};

}  // namespace ridgeway::raft
