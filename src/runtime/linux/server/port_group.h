#pragma once

#include "base/address.h"
#include "base/descriptor.h"

namespace ridgeway {

// Binds sockets to one port with SO_REUSEPORT, without joining the group of another process. The
// kernel numbers them in the order of binding, or for TCP of listening. Keep the object until they
// are all bound and listen: it excludes another node that starts on the address at the same time.
class PortGroup {
 public:
  // `socket_type` is SOCK_STREAM or SOCK_DGRAM. A port of 0 selects a free one. Fails with
  // unavailable if any other socket has the address.
  static Result<PortGroup> Reserve(const Address& address, int socket_type);

  Result<Descriptor> AddSocket() const;

 private:
  PortGroup(const Address& address, int socket_type)
      : address_(address), socket_type_(socket_type) {}

  Result<Descriptor> OpenBoundSocket(bool shares_port) const;

  Address address_;
  int socket_type_;
  Descriptor lock_;
};

}  // namespace ridgeway
