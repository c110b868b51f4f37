#include "deployment/host_addresses.h"

#include <optional>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "deployment/config_files.h"
#include "runtime/linux/net/resolver.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway {
namespace {

// Returns the address that a node would use for `host`.
Result<Address> ResolveHost(std::string_view host) {
  RIDGEWAY_ASSIGN_OR_RETURN(addresses, ResolveAddress(JoinHostAndPort(host, 1)));
  return addresses.front();
}

// Connecting a UDP socket selects its source address from the routing table, and sends nothing.
std::optional<Address> FindSourceAddress(const Address& destination) {
  const Result<Descriptor> socket = OpenSocket(GetFamily(destination), SOCK_DGRAM);
  const SocketAddress name = SocketAddress::FromAddress(destination, GetFamily(destination));
  if (!socket.ok() || connect(socket->get(), &name.generic, name.GetSize()) != 0) {
    return std::nullopt;
  }
  return GetLocalAddress(*socket);
}

Result<std::string> ChooseAdvertiseHost(const std::vector<std::string>& seeds) {
  const std::string host_name = GetHostName();
  // Debian's /etc/hosts maps the host name to 127.0.1.1.
  if (const Result<Address> address = ResolveHost(host_name);
      address.ok() && !address->IsLoopback()) {
    return host_name;
  }
  for (const std::string& seed : seeds) {
    const Result<std::vector<Address>> addresses = ResolveAddress(seed);
    if (!addresses.ok() || addresses->front().IsLoopback()) continue;
    if (const std::optional<Address> source = FindSourceAddress(addresses->front())) {
      const std::string text = source->ToString();
      return text.substr(0, text.rfind(':'));
    }
  }
  return MakeArgumentError(
      "neither the host name {} nor a reachable --seed resolves beyond loopback; pass "
      "--advertise-host",
      QuoteText(host_name));
}

}  // namespace

Status CheckSeedSyntax(const std::vector<std::string>& seeds) {
  for (const std::string& seed : seeds) {
    const Status status = ResolveAddress(seed).status();
    if (status.code() == ErrorCode::kInvalidArgument) return AddContext("--seed", status);
  }
  return Status();
}

bool IsLocalSeed(const std::string& seed, const std::string& advertise_host, uint16_t first_port,
                 uint32_t port_count) {
  const Result<std::vector<Address>> addresses = ResolveAddress(seed);
  if (!addresses.ok()) return false;
  const Address& address = addresses->front();
  if (address.port < first_port || address.port >= first_port + port_count) return false;
  const Result<Address> advertised = ResolveHost(advertise_host);
  if (address.IsLoopback() || (advertised.ok() && advertised->ip == address.ip)) return true;
  // The route to a local address has that address as its source.
  return FindSourceAddress(address).value_or(Address()).ip == address.ip;
}

Result<HostAddresses> ChooseHostAddresses(HostAddresses requested,
                                          const std::vector<std::string>& seeds) {
  auto& [listen_host, advertise_host] = requested;
  std::optional<Address> listen_address;
  if (!listen_host.empty()) {
    const Result<Address> address = ResolveHost(listen_host);
    RIDGEWAY_RETURN_IF_ERROR(AddContext("--listen-host", address.status()));
    listen_address = *address;
    if (advertise_host.empty() && !IsWildcard(*address)) advertise_host = listen_host;
  }
  if (advertise_host.empty()) {
    RIDGEWAY_ASSIGN_OR_RETURN(chosen_host, ChooseAdvertiseHost(seeds));
    advertise_host = chosen_host;
  }
  const Result<Address> advertised = ResolveHost(advertise_host);
  RIDGEWAY_RETURN_IF_ERROR(AddContext("--advertise-host", advertised.status()));
  if (!listen_address) {
    listen_host = advertised->IsIpv4() ? "0.0.0.0" : "::";
  } else if (listen_address->IsIpv4() && !advertised->IsIpv4()) {
    return MakeArgumentError("--listen-host {} is IPv4, but the advertised host {} is IPv6",
                             QuoteText(listen_host), QuoteText(advertise_host));
  }
  return requested;
}

}  // namespace ridgeway
