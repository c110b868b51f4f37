#include "runtime/linux/net/resolver.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <climits>
#include <functional>

#include "base/path.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway {

Result<std::pair<std::string, uint16_t>> SplitHostAndPort(std::string_view host_and_port) {
  const size_t colon = host_and_port.find(':');
  uint32_t port = 0;
  if (colon == 0 || colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(host_and_port.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("address {} is not of the form HOST:PORT", QuoteText(host_and_port)));
  }
  return std::pair(std::string(host_and_port.substr(0, colon)), static_cast<uint16_t>(port));
}

Result<std::vector<Address>> ResolveAddress(std::string_view host_and_port) {
  if (const Result<Address> address = Address::Parse(host_and_port); address.ok()) {
    return std::vector{*address};
  }
  const auto parts = SplitHostAndPort(host_and_port);
  if (!parts.ok()) return parts.status();
  const auto& [host, port] = *parts;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    return Status(ErrorCode::kUnavailable,
                  fmt::format("cannot resolve host {}: {}", QuoteText(host), gai_strerror(error)));
  }
  std::vector<Address> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    Address address = SocketAddress::FromSockaddr(*result->ai_addr, result->ai_addrlen).ToAddress();
    address.port = port;
    if (std::count(addresses.begin(), addresses.end(), address) == 0) addresses.push_back(address);
  }
  freeaddrinfo(results);
  std::stable_partition(addresses.begin(), addresses.end(), std::mem_fn(&Address::IsIpv4));
  return addresses;
}

std::string GetHostName() {
  char name[HOST_NAME_MAX + 1] = {};
  return gethostname(name, HOST_NAME_MAX) == 0 ? name : "localhost";
}

}  // namespace ridgeway
