#pragma once

#include "base/address.h"
#include "runtime/security/credentials.h"

namespace ridgeway {

// Fails with unavailable if a node that `credentials` trust answers at `address`. Blocks for at
// most a second. A node calls it before it listens, because its peers would send it the other's
// messages.
Status CheckAddressIsUnused(const Address& address, const Credentials& credentials);

}  // namespace ridgeway
