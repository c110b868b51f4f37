#include "runtime/linux/net/receive_arena.h"

#include <netinet/udp.h>

namespace ridgeway {

const ReceiveArena::Message* ReceiveArena::Receive(const Descriptor& socket) {
  if (message_count_ == messages_.size() || used_bytes_ + kMaxMessageBytes > kCapacityBytes) {
    return nullptr;
  }
  SocketAddress source{};
  iovec data{&data_[used_bytes_], kMaxMessageBytes};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))];
  msghdr header{.msg_name = &source,
                .msg_namelen = sizeof(source),
                .msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control,
                .msg_controllen = sizeof(control)};
  const ssize_t size_bytes = recvmsg(socket.get(), &header, 0);
  if (size_bytes < 0) return nullptr;
  Message& message = messages_[message_count_++];
  message = {source.ToAddress(),
             {&data_[used_bytes_], static_cast<size_t>(size_bytes)},
             FindControlMessage<int>(header, SOL_UDP, UDP_GRO).value_or(0)};
  used_bytes_ += size_bytes;
  return &message;
}

}  // namespace ridgeway
