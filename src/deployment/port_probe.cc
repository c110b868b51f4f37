#include "deployment/port_probe.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/errors.h"
#include "runtime/linux/net/resolver.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway {
namespace {

using SocketOperation = int (*)(int, const sockaddr*, socklen_t);

// Returns 0 or an errno value.
int TrySocketOperation(SocketOperation operation, int socket_type, const Address& address) {
  const Descriptor probe(socket(GetFamily(address), socket_type | SOCK_CLOEXEC, 0));
  if (!probe.IsOpen()) return errno;
  // As in the node: connections in TIME_WAIT are no conflict.
  SetSocketOption(probe, SOL_SOCKET, SO_REUSEADDR, socket_type == SOCK_STREAM ? 1 : 0);
  const SocketAddress target = SocketAddress::FromAddress(address, GetFamily(address));
  return operation(probe.get(), &target.generic, target.GetSize()) == 0 ? 0 : errno;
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
