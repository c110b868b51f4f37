#pragma once

#include <cstdint>
#include <string_view>
#include <type_traits>

#include "base/ids.h"

// The fixed headers of PeerChannel::kCallRequest and kCallReply. The payload follows.
namespace ridgeway {

struct CallRequestHeader {
  uint64_t call_id = 0;
  GroupId group = 0;
  uint16_t is_bulk = 0;     // The reply takes the lane of the request,
  uint16_t is_relayed = 0;  // and passes the relay tree if the request did.
};

enum class CallOutcome : uint32_t {
  kReplied = 1,
  kInProgress = 2,  // The handler has an earlier copy of the request.
  kNotLeader = 3,
};

struct CallReplyHeader {
  uint64_t call_id = 0;
  CallOutcome outcome = CallOutcome::kReplied;
  NodeId leader = kNoNode;  // As far as the sender knows.
};

template <typename Header>
std::string_view GetHeaderBytes(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>, "padding would be sent");
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

}  // namespace ridgeway
