#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "runtime/client_port.h"
#include "runtime/linux/net/send_batch.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

// The content of ClientOrigin::session, for a datagram.
struct ReplyContext {
  SecretKey session_key{};
  AddressToken missing_token = 0;  // 0 if the request had the token of its source address.
  Address local_address;  // Where the request came to, if the socket has a wildcard address.
  bool is_for_writes = false;
  std::array<uint8_t, sizeof(ClientOrigin::session) - sizeof(SecretKey) - sizeof(AddressToken) -
                          sizeof(Address) - sizeof(bool)>
      unused{};
};

// All that sealing a payload needs.
struct ReplyEnvelope {
  ReplyContext context;
  Address destination;
  DatagramType type{};
  uint32_t reply_id = 0;
};

inline size_t CountFragments(std::string_view payload) {
  return std::max<size_t>(1, (payload.size() + kFragmentBytes - 1) / kFragmentBytes);
}

// Encrypts replies and sends them in batches. Each thread has its own, and thus its own nonces.
class ReplyWriter {
 public:
  // `socket` is bound, and outlives the writer.
  explicit ReplyWriter(const Descriptor& socket) : batch_(socket) {}

  void AddReply(const ReplyEnvelope& envelope, std::string_view payload);
  void SendAll() { batch_.SendAll(); }
  bool IsEmpty() const { return batch_.IsEmpty(); }

 private:
  SendBatch batch_;
  NonceSequence nonces_{NonceSequence::Direction::kReply};
};

}  // namespace ridgeway
