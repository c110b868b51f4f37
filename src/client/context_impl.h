#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include "client/calls/call_scheduler.h"
#include "ridgeway/async_client.h"
#include "runtime/linux/client/client_network.h"
#include "runtime/linux/loop/linux_event_loop.h"

namespace ridgeway {

class ClientContext::Impl {
 public:
  explicit Impl(std::unique_ptr<LinuxEventLoop> loop) : loop_(std::move(loop)) {}

  LinuxEventLoop& loop() { return *loop_; }

  Result<std::unique_ptr<AsyncClient>> OpenClient(
      const ClientConfig& config, const std::shared_ptr<CredentialFile>& credential_file,
      const std::function<bool()>& is_interrupted = nullptr);

 private:
  friend class ClientContext;

  // What the clients with the same seeds, credentials file and initial credentials share.
  struct Cluster {
    std::shared_ptr<SeedResolver> seeds;
    std::unique_ptr<ClientNetwork> network;
    std::shared_ptr<HostCache> host_cache;  // May be null.
  };
  using ClusterKey = std::tuple<std::vector<std::string>, std::string, std::string, bool, size_t>;

  Result<Cluster> OpenCluster(const ClientConfig& config, Credentials credentials,
                              const std::shared_ptr<CredentialFile>& credential_file,
                              const std::function<bool()>& is_interrupted);

  std::unique_ptr<LinuxEventLoop> loop_;
  const std::shared_ptr<CallScheduler> scheduler_ = std::make_shared<CallScheduler>(*loop_);
  std::map<ClusterKey, Cluster> clusters_;
  std::thread thread_;
  std::atomic<bool> is_thread_stopping_ = false;
};

}  // namespace ridgeway
