#pragma once

#include <initializer_list>
#include <string_view>

#include "base/check.h"
#include "base/coding.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// A message of PeerChannel::kHotReads is its type, some varint fields, and a body.
enum class HotReadMessage : uint8_t {
  kBatch = 1,       // Shard, batch id, is_scan; a request frame.
  kBatchReply = 2,  // The same fields; a reply frame. A batch may have several.
  kLoadQuery = 3,   // The time of the query in ns, and the sender's average frame rate.
  kLoadAnswer = 4,  // That time, the sender's NodeLoadSample, and whether it shares the rise.
  kReadRate = 5,    // To a leader: its shard, that shard's rate at the sender, the sender's rate.
  kReadPlans = 6,   // No field; encoded ReadPlans.
};

inline void SendHotReadMessage(PeerMessenger& messenger, NodeId peer, PeerPriority priority,
                               HotReadMessage type, std::initializer_list<uint64_t> fields,
                               std::string_view body = {}) {
  constexpr size_t kMaxFieldCount = 4;
  RIDGEWAY_CHECK(fields.size() <= kMaxFieldCount);
  char header[1 + kMaxFieldCount * kMaxVarintBytes] = {static_cast<char>(type)};
  char* end = header + 1;
  for (const uint64_t field : fields) end = EncodeVarint(field, end);
  messenger.SendOnChannel(peer, priority, PeerChannel::kHotReads, {header, end}, body);
}

}  // namespace ridgeway
