#include "bench/verify/cluster/node_metrics.h"

#include <sys/socket.h>

#include <array>
#include <cstdlib>

#include "base/errors.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway::verify {
namespace {

Result<std::string> FetchMetricsPage(const Address& address) {
  constexpr std::string_view kRequest = "GET /metrics HTTP/1.0\r\n\r\n";
  constexpr timeval kTimeout{.tv_sec = 10, .tv_usec = 0};
  const int family = GetFamily(address);
  const SocketAddress destination = SocketAddress::FromAddress(address, family);
  const Descriptor connection(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &kTimeout, sizeof(kTimeout)) != 0 ||
      connect(connection.get(), &destination.generic, destination.GetSize()) != 0 ||
      send(connection.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) < 0) {
    return MakeSystemError("request the metrics of", address.ToString());
  }
  std::string page;
  for (std::array<char, 4096> buffer{};;) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(recv(connection.get(), buffer.data(), buffer.size(), 0));
    if (size < 0) return MakeSystemError("read the metrics of", address.ToString());
    if (size == 0) return page;
    page.append(buffer.data(), size);
  }
}

}  // namespace

Result<uint64_t> ReadNodeCounter(const NodeDirectory& node, std::string_view name) {
  RIDGEWAY_ASSIGN_OR_RETURN(text, ReadConfigString(node.GetConfigPath(), "metrics_address"));
  RIDGEWAY_ASSIGN_OR_RETURN(address, Address::Parse(text));
  RIDGEWAY_ASSIGN_OR_RETURN(page, FetchMetricsPage(address));
  const std::string prefix = fmt::format("\n{}{{", name);
  double sum = 0;
  for (size_t position = page.find(prefix);
       (position = page.find(' ', position)) != std::string::npos;
       position = page.find(prefix, position)) {
    sum += std::strtod(&page[position], nullptr);
  }
  return static_cast<uint64_t>(sum);
}

}  // namespace ridgeway::verify
