#pragma once

#include <memory>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "bench/measure/measurements.h"
#include "client/calls/call_scheduler.h"
#include "ridgeway/async_client.h"
#include "runtime/linux/client/client_network.h"

namespace ridgeway::bench {

// The independent clients of one generator process. Each is a complete AsyncClient with its own
// transport; beneath it, a filter can drop its frames to imitate a network outage.
class ClientPool {
 public:
  // SetConnected and Restart require `has_outages`, which adds the filter.
  static Result<std::unique_ptr<ClientPool>> Create(LinuxEventLoop& loop,
                                                    const ClientConfig& config, size_t count,
                                                    bool has_outages);
  ~ClientPool();

  size_t size() const { return clients_.size(); }
  AsyncClient& GetClient(size_t index) { return *clients_[index]; }
  const std::vector<std::unique_ptr<AsyncClient>>& clients() const { return clients_; }

  // While disconnected, every frame from and to every client is lost.
  void SetConnected(bool is_connected) { is_connected_ = is_connected; }

  // Replaces each client with a new one that has no route, no ticket and its own TLS handshake to
  // make. The old clients lose their sockets, and their pending operations time out.
  Status Restart();

  // Later clients share no TLS handshake, like separate processes.
  Status SeparateHandshakes();

  // Returns a new client, which is not counted in size(). It has no route and no ticket but those
  // of the other clients with the same `cache_directory`, if that is not empty.
  AsyncClient& AddExtraClient(const std::string& cache_directory = {});

  // In a client's callback, the shard that answered or was tried last. Otherwise 0.
  ShardId completion_shard() const { return completion_shard_; }

  // The sums of ClientStatistics since the previous call.
  Counters TakeStatistics();

 private:
  class FilteredTransport;

  ClientPool(LinuxEventLoop& loop, ClientConfig config);

  Status AddClients(size_t count);
  std::unique_ptr<AsyncClient> CreateClient(std::unique_ptr<ClientTransport> transport);

  LinuxEventLoop& loop_;
  const std::shared_ptr<CallScheduler> scheduler_ = std::make_shared<CallScheduler>(loop_);
  ClientConfig config_;
  std::vector<Address> seeds_;
  ClientNetworkOptions network_options_;
  bool has_outages_ = false;
  bool is_connected_ = true;
  ShardId completion_shard_ = 0;
  std::vector<std::unique_ptr<ClientNetwork>> networks_;
  std::vector<FilteredTransport*> transports_;  // Owned by clients_.
  std::vector<std::unique_ptr<AsyncClient>> clients_;
  std::vector<std::unique_ptr<AsyncClient>> extra_clients_;  // Also those that Restart replaced.
  Counters taken_statistics_;
};

}  // namespace ridgeway::bench
