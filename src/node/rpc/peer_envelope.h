#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace ridgeway {

enum class PeerChannel : uint8_t {
  kRaft = 1,
  kCallRequest = 2,
  kCallReply = 3,
  kNode = 4,      // A pb::NodeMessage.
  kHotReads = 8,  // See HotReadMessage.
  kDatagramMonitor = 9,
  kForwardedWrites = 10,  // For these two, see WriteForwarder.
  kForwardedReplies = 11,
  kLineage = 12,  // A pb::LineageMessage.
  kLinkMonitor = 13,
};

inline constexpr uint32_t kJoinTokenFeatureVersion = 6;

// Precedes every message between nodes. A joining node, which has no identity yet, uses 0 for all
// three ids. The receiver is kNoNode in a message for whichever node has the address.
struct PeerEnvelope {
  PeerChannel channel = PeerChannel::kNode;
  uint64_t cluster_id = 0;
  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  // Of the sender's advertised address. A connection may reach the same process at another one.
  uint32_t address_hash = 0;
  // Of the sender's join token, or 0 if it has none. Two histories of the controller can give one
  // id to two nodes. Absent before kJoinTokenFeatureVersion.
  std::optional<uint32_t> token_hash;
};

void AppendEnvelope(const PeerEnvelope& envelope, std::string& output);

// Removes the envelope from the front of `message`. Returns nothing if it is truncated or has
// another format version.
std::optional<PeerEnvelope> ConsumeEnvelope(std::string_view& message);

}  // namespace ridgeway
