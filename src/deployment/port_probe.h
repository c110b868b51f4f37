#pragma once

#include <string>

#include "ridgeway/status.h"

// Both functions take the "HOST:PORT" that a node on this host listens on.
namespace ridgeway {

// Fails, with the cause, unless a node could bind `address` for both TCP and UDP.
Status CheckAddressIsFree(const std::string& address);

bool IsAcceptingConnections(const std::string& address);

}  // namespace ridgeway
