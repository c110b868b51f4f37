#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Resolves "HOST:PORT", "192.0.2.1:7000" or "[2001:db8::1]:7000" to at least one address, IPv4
// first. May block on DNS. Fails with invalid_argument (syntax) or unavailable (resolution).
Result<std::vector<Address>> ResolveAddress(std::string_view host_and_port);

// Returns the addresses of all `seeds` that resolve. Fails if none does, or if one is malformed.
Result<std::vector<Address>> ResolveSeeds(const std::vector<std::string>& seeds);

std::string GetHostName();

}  // namespace ridgeway
