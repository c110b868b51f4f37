#include "runtime/linux/net/receive_batch.h"

#include <algorithm>

namespace ridgeway {

ReceiveBatch::ReceiveBatch(size_t slot_count, size_t slot_bytes)
    : data_(std::make_unique_for_overwrite<char[]>(slot_count * slot_bytes)),
      slots_(slot_count),
      messages_(slot_count),
      filled_count_(slot_count) {
  for (size_t index = 0; index < slot_count; ++index) {
    slots_[index].data = {&data_[index * slot_bytes], slot_bytes};
  }
}

size_t ReceiveBatch::Receive(const Descriptor& socket, int flags, size_t max_count) {
  // The kernel overwrote the lengths in the slots that it filled.
  for (size_t index = 0; index < filled_count_; ++index) {
    Slot& slot = slots_[index];
    messages_[index].msg_hdr = {.msg_name = &slot.source,
                                .msg_namelen = sizeof(slot.source),
                                .msg_iov = &slot.data,
                                .msg_iovlen = 1,
                                .msg_control = slot.control,
                                .msg_controllen = sizeof(slot.control)};
  }
  filled_count_ = std::max(0, recvmmsg(socket.get(), messages_.data(),
                                       std::min(messages_.size(), max_count), flags, nullptr));
  return filled_count_;
}

std::string_view ReceiveBatch::GetDatagram(size_t index) const {
  if ((messages_[index].msg_hdr.msg_flags & MSG_TRUNC) != 0) return {};
  return {static_cast<const char*>(slots_[index].data.iov_base), messages_[index].msg_len};
}

}  // namespace ridgeway
