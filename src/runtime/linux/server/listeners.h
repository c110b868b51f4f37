#pragma once

#include "base/address.h"
#include "base/descriptor.h"

namespace ridgeway {

// The IP traffic class (DSCP CS2) of the SYN with which a node dials a peer. It selects only an
// accept queue, and grants nothing.
inline constexpr int kPeerSynTrafficClass = 0x40;

// Two TCP listeners on one port, so that a peer never waits in the backlog of the clients. A peer
// reaches `clients` if the network rewrites the traffic class.
struct Listeners {
  Descriptor clients;
  Descriptor peers;
};

// Fails with unavailable if `address` is in use.
Result<Listeners> OpenListeners(const Address& address);

}  // namespace ridgeway
