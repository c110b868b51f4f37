#include "base/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr std::array<uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Result<Address> Address::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon != std::string_view::npos &&
      absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) && port <= UINT16_MAX) {
    const std::string host(text.substr(0, colon));
    const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
    const std::string ipv6_text = is_ipv6 ? host.substr(1, host.size() - 2) : "::ffff:" + host;
    Address address{.port = static_cast<uint16_t>(port)};
    if (inet_pton(AF_INET6, ipv6_text.c_str(), address.ip.data()) == 1 &&
        (is_ipv6 || address.IsIpv4())) {
      return address;
    }
  }
  return Status(ErrorCode::kInvalidArgument,
                fmt::format("address {} is not of the form IP:PORT", QuoteText(text)));
}

bool Address::IsIpv4() const {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin());
}

bool Address::IsLoopback() const {
  return IsIpv4() ? ip[12] == 127 : std::equal(ip.begin(), ip.end(), in6addr_loopback.s6_addr);
}

std::string Address::ToString() const {
  if (IsIpv4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  char host[INET6_ADDRSTRLEN];
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, ip.data(), host, sizeof(host)), port);
}

}  // namespace ridgeway
