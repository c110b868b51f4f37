#pragma once

#include <cstdint>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/ids.h"
#include "runtime/peer_network.h"

// The fixed headers of PeerChannel::kCallRequest and kCallReply. The payload follows.
namespace ridgeway {

// The call id of a probe. Its payload is an array of call ids, and the leader's reply has those
// that no handler holds. Any other replica answers kNotLeader.
inline constexpr uint64_t kProbeCallId = 0;

enum class CallPath : uint8_t {
  kDirect,
  kRelayed,  // Through the relay tree.
  // A proxy forwards the request and its reply, because the two nodes cannot reach each other.
  kCallerToProxy,
  kProxyToCallee,
};

enum CallFlag : uint8_t {
  kBulkCall = 1 << 0,
  kRelayedCall = 1 << 1,   // Of CallClient::relayed_caller, whichever path it takes.
  kDatagramCall = 1 << 2,  // Release 0.2.0 ignores it, and replies on the connection.
};

// The reply takes the priority and the path of the request.
struct CallRequestHeader {
  PeerPriority GetPriority() const {
    if ((flags & kDatagramCall) != 0) return PeerPriority::kDatagram;
    return (flags & kBulkCall) != 0 ? PeerPriority::kBulk : PeerPriority::kUrgent;
  }

  // On a proxy: changes the header for its other link, and returns the node at the end of that.
  NodeId SwitchLink(NodeId sender) {
    path = path == CallPath::kCallerToProxy ? CallPath::kProxyToCallee : CallPath::kCallerToProxy;
    return std::exchange(remote_node, sender);
  }

  uint64_t call_id = 0;
  uint16_t group = 0;
  uint8_t flags = 0;  // CallFlag.
  CallPath path = CallPath::kDirect;
  NodeId remote_node = kNoNode;  // With a proxy: the node at the end of its other link.
  int64_t send_time_ns = 0;      // By the caller's monotonic clock.
};

static_assert(kMaxShard <= UINT16_MAX);

enum class CallOutcome : uint32_t {
  kReplied = 1,
  kNotLeader = 2,  // Also if the handler failed, or dropped its callback.
};

struct CallReplyHeader {
  CallRequestHeader request;  // The time that the handler took is added to `send_time_ns`.
  CallOutcome outcome = CallOutcome::kReplied;
  NodeId leader = kNoNode;  // As far as the sender knows.
};

template <typename Header>
std::string_view GetHeaderBytes(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>, "padding would be sent");
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

}  // namespace ridgeway
