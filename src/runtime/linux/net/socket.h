#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <optional>

#include "base/address.h"
#include "base/descriptor.h"

namespace ridgeway {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  // `family` is that of the socket. AF_INET6 takes an IPv4 address in its mapped form.
  static SocketAddress FromAddress(const Address& address, int family);
  static SocketAddress FromSockaddr(const sockaddr& address, socklen_t size);

  Address ToAddress() const;
  socklen_t GetSize() const { return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6); }
};

inline int GetFamily(const Address& address) { return address.IsIpv4() ? AF_INET : AF_INET6; }

bool IsWildcard(const Address& address);

// Returns a non-blocking socket. An AF_INET6 socket carries IPv4 too.
Result<Descriptor> OpenSocket(int family, int type);

// Returns false if the kernel refuses the option.
bool SetSocketOption(const Descriptor& socket, int level, int option, int value);

// The kernel silently caps `size_bytes` at net.core.rmem_max and net.core.wmem_max.
void SetSocketBufferSizes(const Descriptor& socket, int size_bytes);

// Returns the size that SetSocketBufferSizes obtained for the receive buffer.
int GetReceiveBufferBytes(const Descriptor& socket);

// Fails with unavailable if the address is in use.
Status BindSocket(const Descriptor& socket, const Address& address);

// `query` is getsockname or getpeername. Returns the zero address if it fails.
Address QueryAddress(const Descriptor& socket, int (*query)(int, sockaddr*, socklen_t*));

inline Address GetLocalAddress(const Descriptor& socket) {
  return QueryAddress(socket, getsockname);
}

template <typename Value>
void AppendControlMessage(int level, int type, const Value& value, msghdr& message) {
  auto* header =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  header->cmsg_len = CMSG_LEN(sizeof(value));
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

template <typename Value>
std::optional<Value> FindControlMessage(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == level && header->cmsg_type == type &&
        header->cmsg_len >= CMSG_LEN(sizeof(Value))) {
      Value value;
      std::memcpy(&value, CMSG_DATA(header), sizeof(value));
      return value;
    }
  }
  return std::nullopt;
}

// An IPv4 datagram that may be fragmented needs an id, from a counter that all cores share. If
// `is_allowed` is false, sending one that exceeds the path's MTU fails with EMSGSIZE.
void SetFragmentationAllowed(const Descriptor& socket, bool is_allowed);

}  // namespace ridgeway
