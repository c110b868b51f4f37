#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "ridgeway/status.h"

namespace ridgeway {

// An IP address and a port. A node serves clients (UDP and TCP) and peers (TCP) on one address.
struct Address {
  std::array<uint8_t, 16> ip{};  // IPv6, or IPv4-mapped IPv6.
  uint16_t port = 0;

  // Parses "192.0.2.1:7000" or "[2001:db8::1]:7000". Does not resolve host names.
  static Result<Address> Parse(std::string_view text);

  bool IsIpv4() const;
  bool IsLoopback() const;
  std::string ToString() const;

  auto operator<=>(const Address&) const = default;  // NOLINT(modernize-use-nullptr)

  template <typename Hasher>
  friend Hasher AbslHashValue(Hasher hasher, const Address& address) {
    return Hasher::combine(std::move(hasher), address.ip, address.port);
  }
};

}  // namespace ridgeway
