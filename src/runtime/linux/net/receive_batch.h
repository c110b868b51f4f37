#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "runtime/linux/net/socket.h"

namespace ridgeway {

// The buffers of one recvmmsg call. Many sockets can share them.
class ReceiveBatch {
 public:
  ReceiveBatch(size_t slot_count, size_t slot_bytes);

  // Returns the number of filled slots, which stay valid until the next call.
  size_t Receive(const Descriptor& socket, int flags = 0, size_t max_count = SIZE_MAX);

  // Returns an empty view for a truncated datagram.
  std::string_view GetDatagram(size_t index) const;
  Address GetSource(size_t index) const { return slots_[index].source.ToAddress(); }

  template <typename Value>
  std::optional<Value> FindControl(size_t index, int level, int type) {
    return FindControlMessage<Value>(messages_[index].msg_hdr, level, type);
  }

 private:
  struct Slot {
    SocketAddress source;
    iovec data;
    alignas(cmsghdr) char control[96];
  };

  std::unique_ptr<char[]> data_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  size_t filled_count_;
};

}  // namespace ridgeway
