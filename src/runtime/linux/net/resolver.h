#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/address.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Resolves "HOST:PORT", "192.0.2.1:7000" or "[2001:db8::1]:7000" to at least one address, IPv4
// first. May block on DNS. Fails with invalid_argument (syntax) or unavailable (resolution).
Result<std::vector<Address>> ResolveAddress(std::string_view host_and_port);

// Splits "HOST:PORT", where HOST is no IPv6 address.
Result<std::pair<std::string, uint16_t>> SplitHostAndPort(std::string_view host_and_port);

std::string GetHostName();

}  // namespace ridgeway
