#pragma once

#include <array>
#include <memory>
#include <string_view>

#include "runtime/linux/net/socket.h"

namespace ridgeway {

// Holds one message from each of several UDP sockets, back to back, so that small ones take few
// cache lines.
class ReceiveArena {
 public:
  struct Message {
    Address source;
    std::string_view datagrams;
    int segment_bytes = 0;  // The length of each datagram but the last, or 0 if there is only one.
  };

  // Returns null if `socket` has no message or an error, or if the arena may have no space for it.
  // The result is valid until Clear.
  const Message* Receive(const Descriptor& socket);

  void Clear() { message_count_ = used_bytes_ = 0; }

 private:
  static constexpr size_t kMaxMessageBytes = 64 << 10;  // With UDP receive offload (GRO).
  static constexpr size_t kCapacityBytes = 2 * kMaxMessageBytes;

  const std::unique_ptr<char[]> data_ = std::make_unique_for_overwrite<char[]>(kCapacityBytes);
  size_t used_bytes_ = 0;
  size_t message_count_ = 0;
  std::array<Message, 128> messages_;
};

}  // namespace ridgeway
