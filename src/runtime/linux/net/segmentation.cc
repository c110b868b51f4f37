#include "runtime/linux/net/segmentation.h"

#include <netinet/udp.h>

namespace ridgeway {

bool HasSegmentationOffload(const Descriptor& socket) {
  return SetSocketOption(socket, SOL_UDP, UDP_SEGMENT, 0);
}

void AppendSegmentSize(msghdr& message) {
  if (!IsSegmented(message)) return;
  AppendControlMessage(SOL_UDP, UDP_SEGMENT, uint16_t{kMaxDatagramBytes}, message);
}

void SendSegmentsSeparately(const Descriptor& socket, msghdr message) {
  const iovec whole = *message.msg_iov;
  message.msg_controllen -= kSegmentControlBytes;
  for (size_t offset = 0; offset < whole.iov_len; offset += kMaxDatagramBytes) {
    *message.msg_iov = {static_cast<char*>(whole.iov_base) + offset,
                        std::min(kMaxDatagramBytes, whole.iov_len - offset)};
    if (sendmsg(socket.get(), &message, 0) >= 0) continue;
    if (errno != EMSGSIZE) return;
    SetFragmentationAllowed(socket, true);
    if (sendmsg(socket.get(), &message, 0) < 0) return;
  }
}

}  // namespace ridgeway
