#pragma once

#include "runtime/linux/net/socket.h"
#include "runtime/security/envelope.h"

// UDP segmentation offload (GSO): one message passes the network stack, and leaves the host as
// datagrams of kMaxDatagramBytes, the last one shorter.
namespace ridgeway {

inline constexpr size_t kMaxSegmentCount = 53;
inline constexpr size_t kSegmentControlBytes = CMSG_SPACE(sizeof(uint16_t));

// A kernel without the offload would ignore the segment size and send one large datagram.
bool HasSegmentationOffload(const Descriptor& socket);

inline bool IsSegmented(const msghdr& message) {
  return message.msg_iov->iov_len > kMaxDatagramBytes;
}

// Appends the last control message, of kSegmentControlBytes, if `message` is segmented.
void AppendSegmentSize(msghdr& message);

// The offload also fails on a route with a small MTU or without checksum offload.
void SendSegmentsSeparately(const Descriptor& socket, msghdr message);

}  // namespace ridgeway
