#pragma once

#include <memory>

#include "ridgeway/status.h"
#include "runtime/client_transport.h"
#include "runtime/linux/client/credential_check.h"
#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/net/seed_resolver.h"
#include "runtime/security/credentials.h"

namespace ridgeway {

struct ClientNetworkOptions {
  Credentials credentials;

  // If not null, the network takes renewed credentials from this file; see CredentialRenewer. Each
  // transport that has a HostCache then continues with the result of `open_host_cache`.
  std::shared_ptr<CredentialFile> credential_file;
  HostCacheFactory open_host_cache;

  // They decide which cluster each transport belongs to; see ClusterBinding. May be null.
  std::shared_ptr<SeedResolver> seeds;

  // True if `credentials` have worked before, so that TLS can be set up when it is first needed.
  bool defers_tls = false;

  // Sends every frame over TCP, for networks that are known to block UDP.
  bool force_tcp = false;

  // One TLS handshake fetches tickets for up to this many transports. With 1, each transport
  // without a HostCache costs the nodes what a separate machine does.
  size_t tickets_per_handshake = 256;

  // After datagrams have had no reply for one to two times this long, the network tests whether
  // the ticket is obsolete or UDP is blocked.
  Duration unresponsive_timeout = 1s;

  // While UDP is blocked, it is tested with a new ticket after one to two times this long.
  Duration udp_retry_interval = 30s;
};

// What the transports of one loop and one credential share: the TLS context, the buffers, and the
// diagnosis of the network. Used on the loop only, and must outlive its
// transports. For fork, see LinuxEventLoop; the child creates a new loop and a new network.
class ClientNetwork {
 public:
  static Result<std::unique_ptr<ClientNetwork>> Create(LinuxEventLoop& loop,
                                                       const ClientNetworkOptions& options);

  virtual ~ClientNetwork() = default;

  // The transport opens its socket and fetches its ticket on the first Send. It may be destroyed
  // from its handler. It shares its ticket through `host_cache`, unless that is null.
  virtual std::unique_ptr<ClientTransport> CreateTransport(
      std::shared_ptr<HostCache> host_cache) = 0;
  std::unique_ptr<ClientTransport> CreateTransport() { return CreateTransport(nullptr); }
};

}  // namespace ridgeway
