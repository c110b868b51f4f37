#include "runtime/linux/server/port_group.h"

#include <fmt/format.h>
#include <sys/un.h>

#include "base/check.h"
#include "base/errors.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway {

// socket(7) requires SO_REUSEPORT before each bind, with which the bind succeeds although another
// process has the port. So a socket without the option tests the port first.
Result<PortGroup> PortGroup::Reserve(const Address& address, int socket_type) {
  PortGroup group(address, socket_type);
  if (address.port == 0) {
    RIDGEWAY_ASSIGN_OR_RETURN(socket, group.OpenBoundSocket(/*shares_port=*/false));
    group.address_ = GetLocalAddress(socket);
  }
  // An abstract name belongs to the network namespace, as the port does.
  const std::string text = group.address_.ToString();
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "ridgeway-port-{}-{}", socket_type, text);
  group.lock_ = Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(group.lock_.get(), reinterpret_cast<sockaddr*>(&name), sizeof(name)) != 0 &&
      errno == EADDRINUSE) {
    return Status(ErrorCode::kUnavailable, MakeSystemError("listen on", text).message());
  }
  if (const Result<Descriptor> probe = group.OpenBoundSocket(/*shares_port=*/false); !probe.ok()) {
    return probe.status();
  }
  return group;
}

Result<Descriptor> PortGroup::AddSocket() const { return OpenBoundSocket(/*shares_port=*/true); }

Result<Descriptor> PortGroup::OpenBoundSocket(bool shares_port) const {
  Result<Descriptor> socket = OpenSocket(GetFamily(address_), socket_type_);
  if (!socket.ok()) return socket;
  if (socket_type_ == SOCK_STREAM) SetSocketOption(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (shares_port) SetSocketOption(*socket, SOL_SOCKET, SO_REUSEPORT, 1);
  RIDGEWAY_RETURN_IF_ERROR(BindSocket(*socket, address_));
  return socket;
}

}  // namespace ridgeway
