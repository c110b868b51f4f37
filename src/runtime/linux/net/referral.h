#pragma once

#include <array>

#include "base/address.h"

namespace ridgeway {

// What a node sends on a TCP connection that its client has half-closed without data: random
// members of the cluster, with one of which the client should make its handshake. It is not
// authenticated, but the handshake is.
using Referral = std::array<Address, 2>;

}  // namespace ridgeway
