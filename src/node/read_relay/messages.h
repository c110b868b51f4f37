#pragma once

#include <initializer_list>
#include <string_view>

#include "base/check.h"
#include "base/coding.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// A message of PeerChannel::kHotReads is its type, some varint fields, and a body.
enum class HotReadMessage : uint8_t {
  kBatch = 1,       // Shard, batch id, BatchKind; a request frame.
  kBatchReply = 2,  // The same fields; a reply frame. A batch may have several.
  kLoadQuery = 3,   // The time of the query in ns, and the sender's average frame rate.
  // That time, the sender's NodeLoadSample, whether it shares the rise, and (except from release
  // 0.2.0) whether it has a queue.
  kLoadAnswer = 4,
  kReadRate = 5,   // To a leader: its shard, that shard's rate at the sender, the sender's rate.
  kReadPlans = 6,  // No field; encoded ReadPlans.
};

// What the reads of a batch have in common. An answer may depend on the client's version, so a
// relay never shares one between two versions.
struct BatchKind {
  static constexpr uint8_t kBaseVersion = 5;  // Release 0.2.0 decodes no other.

  bool is_scan = false;
  uint8_t client_version = kBaseVersion;

  uint64_t Encode() const { return 2 * (client_version - kBaseVersion) + (is_scan ? 1 : 0); }

  static BatchKind Decode(ByteReader& reader) {
    const uint64_t value = reader.ReadBoundedVarint(BatchKind{true, UINT8_MAX}.Encode());
    return {value % 2 != 0, static_cast<uint8_t>(kBaseVersion + value / 2)};
  }

  auto operator<=>(const BatchKind&) const = default;  // NOLINT(modernize-use-nullptr)
};

inline void SendHotReadMessage(PeerMessenger& messenger, NodeId peer, PeerPriority priority,
                               HotReadMessage type, std::initializer_list<uint64_t> fields,
                               std::string_view body = {}) {
  constexpr size_t kMaxFieldCount = 5;
  RIDGEWAY_CHECK(fields.size() <= kMaxFieldCount);
  char header[1 + kMaxFieldCount * kMaxVarintBytes] = {static_cast<char>(type)};
  char* end = header + 1;
  for (const uint64_t field : fields) end = EncodeVarint(field, end);
  messenger.SendOnChannel(peer, priority, PeerChannel::kHotReads, {header, end}, body);
}

}  // namespace ridgeway
