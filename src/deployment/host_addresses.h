#pragma once

#include <string>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway {

// Each is a host name or an IP address, without a port.
struct HostAddresses {
  std::string listen_host;
  std::string advertise_host;
};

// Checks that each seed is HOST:PORT. Its name need not resolve yet.
Status CheckSeedSyntax(const std::vector<std::string>& seeds);

// True if `seed` reaches one of `port_count` ports from `first_port` on this host, or on
// `advertise_host` if that is not empty.
bool IsLocalSeed(const std::string& seed, const std::string& advertise_host, uint16_t first_port,
                 uint32_t port_count);

// Fills the empty members of `requested`:
// - advertise_host is listen_host unless that is a wildcard, and otherwise the host name. If the
//   name does not resolve beyond loopback, it is the address from which this host reaches `seeds`.
// - listen_host is the wildcard of advertise_host's address family.
Result<HostAddresses> ChooseHostAddresses(HostAddresses requested,
                                          const std::vector<std::string>& seeds);

}  // namespace ridgeway
