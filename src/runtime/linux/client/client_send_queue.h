#pragma once

#include <array>

#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/net/segmentation.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

// Collects the datagrams of any number of client sockets, and sends them when the loop flushes its
// output or the queue is full. Consecutive datagrams of one socket share a system call, and full
// ones for one receive queue of a node share a segmented message. A datagram
// that the kernel refuses is lost.
class ClientSendQueue final : private LinuxEventLoop::Flusher {
 public:
  explicit ClientSendQueue(LinuxEventLoop& loop) : loop_(loop) {}
  ~ClientSendQueue() override { loop_.CancelFlush(this); }

  // Returns `size_bytes`, at most kMaxDatagramBytes, for the caller to fill at once.
  char* AddDatagram(const Descriptor& socket, const SocketAddress& destination,
                    const RequestHeader& header, size_t size_bytes);

  // Call this before closing `socket`.
  void DiscardDatagrams(const Descriptor& socket);

 private:
  static constexpr size_t kSlotCount = 64;

  struct Slot {
    const Descriptor* socket = nullptr;  // Null for a discarded datagram.
    SocketAddress destination{};
    // On loopback, the first segment selects the receive queue of all.
    std::pair<GroupId, QueueClass> receive_queue;
    iovec data{};
  };

  bool CanAppendSegment(const Slot& slot, const Slot& segment);
  void Flush() override;

  // Sends slots from `index` on that have one socket. Returns their number, or -1 and sets errno.
  int SendSlots(size_t index);

  LinuxEventLoop& loop_;
  std::optional<bool> has_segmentation_offload_;
  size_t slot_count_ = 0;
  size_t data_bytes_ = 0;
  std::array<Slot, kSlotCount> slots_;
  std::array<char, kSlotCount * kMaxDatagramBytes> data_;
};

}  // namespace ridgeway
