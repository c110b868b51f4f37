#include "cli/deployment/port_probe.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "cli/deployment/file_descriptor.h"
#include "cli/errors.h"
#include "runtime/linux/resolver.h"

namespace ridgeway {
namespace {

using SocketOperation = int (*)(int, const sockaddr*, socklen_t);

// Returns 0 or an errno value.
int TrySocketOperation(SocketOperation operation, int socket_type, const Address& address) {
  sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
  std::memcpy(&ipv4.sin_addr, &address.ip[address.ip.size() - 4], 4);
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::memcpy(&ipv6.sin6_addr, address.ip.data(), address.ip.size());

  const ScopedDescriptor probe(
      socket(address.IsIpv4() ? AF_INET : AF_INET6, socket_type | SOCK_CLOEXEC, 0));
  if (!probe.is_open()) return errno;
  // As in the node: connections in TIME_WAIT are no conflict.
  const int reuse_address = socket_type == SOCK_STREAM ? 1 : 0;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &reuse_address, sizeof(reuse_address));
  const int result = address.IsIpv4()
                         ? operation(probe.get(), reinterpret_cast<sockaddr*>(&ipv4), sizeof(ipv4))
                         : operation(probe.get(), reinterpret_cast<sockaddr*>(&ipv6), sizeof(ipv6));
  return result == 0 ? 0 : errno;
}

}  // namespace

Status CheckAddressIsFree(const std::string& address) {
  RIDGEWAY_ASSIGN_OR_RETURN(candidates, ResolveAddress(address));
  for (const int socket_type : {SOCK_STREAM, SOCK_DGRAM}) {
    if (const int error = TrySocketOperation(bind, socket_type, candidates.front())) {
      return Status(ErrorCode::kUnavailable,
                    fmt::format("cannot listen on {} ({}): {}", address,
                                socket_type == SOCK_STREAM ? "TCP" : "UDP", std::strerror(error)));
    }
  }
  return Status();
}

bool IsAcceptingConnections(const std::string& address) {
  const Result<std::vector<Address>> candidates = ResolveAddress(address);
  return candidates.ok() && TrySocketOperation(connect, SOCK_STREAM, candidates->front()) == 0;
}

}  // namespace ridgeway
