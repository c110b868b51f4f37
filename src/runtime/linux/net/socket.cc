#include "runtime/linux/net/socket.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr size_t kIpv4Offset = 12;

}  // namespace

SocketAddress SocketAddress::FromAddress(const Address& address, int family) {
  SocketAddress result{};
  if (family == AF_INET) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, &address.ip[kIpv4Offset], sizeof(in_addr));
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
  return result;
}

SocketAddress SocketAddress::FromSockaddr(const sockaddr& address, socklen_t size) {
  SocketAddress result{};
  std::memcpy(&result, &address, std::min<size_t>(size, sizeof(result)));
  return result;
}

Address SocketAddress::ToAddress() const {
  Address address;
  if (generic.sa_family == AF_INET) {
    address.ip[kIpv4Offset - 2] = address.ip[kIpv4Offset - 1] = 0xff;
    std::memcpy(&address.ip[kIpv4Offset], &ipv4.sin_addr, sizeof(in_addr));
    address.port = ntohs(ipv4.sin_port);
  } else {
    std::memcpy(address.ip.data(), &ipv6.sin6_addr, sizeof(in6_addr));
    address.port = ntohs(ipv6.sin6_port);
  }
  return address;
}

bool IsWildcard(const Address& address) {
  return std::all_of(address.ip.begin() + (address.IsIpv4() ? kIpv4Offset : 0), address.ip.end(),
                     [](uint8_t byte) { return byte == 0; });
}

Result<Descriptor> OpenSocket(int family, int type) {
  Descriptor descriptor(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsOpen()) return MakeSystemError("open a socket");
  if (family == AF_INET6) SetSocketOption(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return descriptor;
}

bool SetSocketOption(const Descriptor& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

void SetSocketBufferSizes(const Descriptor& socket, int size_bytes) {
  SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, size_bytes);
  SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, size_bytes);
}

int GetReceiveBufferBytes(const Descriptor& socket) {
  int size_bytes = 0;
  socklen_t option_size = sizeof(size_bytes);
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &size_bytes, &option_size);
  return size_bytes / 2;  // The kernel doubles the size to allow for its bookkeeping.
}

Status BindSocket(const Descriptor& socket, const Address& address) {
  const SocketAddress name = SocketAddress::FromAddress(address, GetFamily(address));
  const std::string text = address.ToString();
  if (bind(socket.get(), &name.generic, name.GetSize()) == 0) return {};
  const ErrorCode code = errno == EADDRINUSE ? ErrorCode::kUnavailable : ErrorCode::kIoError;
  return Status(code, MakeSystemError("listen on", text).message());
}

Address QueryAddress(const Descriptor& socket, int (*query)(int, sockaddr*, socklen_t*)) {
  SocketAddress name{};
  socklen_t size = sizeof(name);
  query(socket.get(), &name.generic, &size);
  return name.ToAddress();
}

void SetFragmentationAllowed(const Descriptor& socket, bool is_allowed) {
  SetSocketOption(socket, IPPROTO_IP, IP_MTU_DISCOVER,
                  is_allowed ? IP_PMTUDISC_WANT : IP_PMTUDISC_DO);
}

}  // namespace ridgeway
