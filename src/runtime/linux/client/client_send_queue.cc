#include "runtime/linux/client/client_send_queue.h"

#include <span>

#include "base/check.h"

namespace ridgeway {

char* ClientSendQueue::AddDatagram(const Descriptor& socket, const SocketAddress& destination,
                                   const RequestHeader& header, size_t size_bytes) {
  RIDGEWAY_CHECK(size_bytes <= kMaxDatagramBytes);
  if (slot_count_ == 0) loop_.RequestFlush(this);
  if (slot_count_ == kSlotCount || data_bytes_ + size_bytes > data_.size()) Flush();
  char* const data = &data_[data_bytes_];
  data_bytes_ += size_bytes;
  const Slot slot{
      &socket, destination, {header.destination, header.queue_class}, {data, size_bytes}};
  if (slot_count_ > 0 && CanAppendSegment(slots_[slot_count_ - 1], slot)) {
    slots_[slot_count_ - 1].data.iov_len += size_bytes;
  } else {
    slots_[slot_count_++] = slot;
  }
  return data;
}

bool ClientSendQueue::CanAppendSegment(const Slot& slot, const Slot& segment) {
  if (slot.data.iov_len % kMaxDatagramBytes != 0 ||
      slot.data.iov_len == kMaxSegmentCount * kMaxDatagramBytes || slot.socket != segment.socket ||
      slot.receive_queue != segment.receive_queue ||
      slot.destination.ToAddress() != segment.destination.ToAddress()) {
    return false;
  }
  if (!has_segmentation_offload_) has_segmentation_offload_ = HasSegmentationOffload(*slot.socket);
  return *has_segmentation_offload_;
}

void ClientSendQueue::DiscardDatagrams(const Descriptor& socket) {
  for (Slot& slot : std::span(slots_).first(slot_count_)) {
    if (slot.socket == &socket) slot.socket = nullptr;
  }
}

void ClientSendQueue::Flush() {
  for (size_t index = 0; index < slot_count_;) {
    const Descriptor* const socket = slots_[index].socket;
    int sent_count = socket == nullptr ? 0 : SendSlots(index);
    // An ICMP error for an earlier datagram, to any node, fails the next call once.
    if (sent_count < 0 && errno != EAGAIN) sent_count = SendSlots(index);
    if (sent_count < 0 && errno == EMSGSIZE) {
      SetFragmentationAllowed(*socket, true);
      sent_count = SendSlots(index);
    }
    index += std::max(sent_count, 1);
  }
  slot_count_ = data_bytes_ = 0;
}

int ClientSendQueue::SendSlots(size_t index) {
  const Slot& first = slots_[index];
  size_t count = 1;
  while (index + count < slot_count_ && slots_[index + count].socket == first.socket) ++count;
  if (count == 1 && first.data.iov_len <= kMaxDatagramBytes) {
    const ssize_t sent_bytes = sendto(first.socket->get(), first.data.iov_base, first.data.iov_len,
                                      0, &first.destination.generic, first.destination.GetSize());
    return sent_bytes < 0 ? -1 : 1;
  }
  std::array<mmsghdr, kSlotCount> messages;
  alignas(cmsghdr) std::array<char, kSlotCount * kSegmentControlBytes> control;
  for (size_t offset = 0; offset < count; ++offset) {
    Slot& slot = slots_[index + offset];
    messages[offset].msg_hdr = {.msg_name = &slot.destination,
                                .msg_namelen = slot.destination.GetSize(),
                                .msg_iov = &slot.data,
                                .msg_iovlen = 1,
                                .msg_control = &control[offset * kSegmentControlBytes]};
    AppendSegmentSize(messages[offset].msg_hdr);
  }
  const int sent_count = sendmmsg(first.socket->get(), messages.data(), count, 0);
  if (sent_count > 0 || !IsSegmented(messages[0].msg_hdr) || errno == EAGAIN) return sent_count;
  SendSegmentsSeparately(*first.socket, messages[0].msg_hdr);
  return 1;
}

}  // namespace ridgeway
