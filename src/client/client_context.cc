#include <algorithm>
#include <map>
#include <tuple>

#include "base/check.h"
#include "base/errors.h"
#include "client/calls/call_scheduler.h"
#include "client/client_factory.h"
#include "client/context_impl.h"
#include "runtime/linux/client/client_network.h"
#include "runtime/linux/client/file_host_cache.h"
#include "runtime/linux/client/shared_ticket.h"
#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/net/seed_resolver.h"

namespace ridgeway {
namespace {

// The context whose Start created this thread. Reading Impl::thread_ here would race with Start.
thread_local const ClientContext* started_context = nullptr;
thread_local ContextFactory* context_factory = nullptr;

constexpr Duration kResolutionInterval = 3s;
constexpr Duration kMaxSeedAgeAtOpen = 1s;

Seeds CreateSeeds(const std::vector<std::string>& names,
                  const std::shared_ptr<SeedResolver>& resolver) {
  Seeds seeds{FlattenSeeds(resolver->GetAddresses())};
  if (std::ranges::all_of(names, [](const auto& name) { return Address::Parse(name).ok(); })) {
    return seeds;
  }
  seeds.resolve = [resolver] {
    resolver->Refresh(kResolutionInterval);
    return FlattenSeeds(resolver->GetAddresses());
  };
  return seeds;
}

HostCacheFactory CreateHostCacheFactory(const ClientConfig& config) {
  return [directory = config.tickets_per_handshake > 1 ? GetHostCacheParentDirectory() : "",
          seeds = config.seeds](const Credentials& credentials) {
    return directory.empty() ? nullptr : OpenHostCache(directory, credentials, seeds);
  };
}

class LinuxContext final : public ClientContext::Impl {
 public:
  explicit LinuxContext(std::unique_ptr<LinuxEventLoop> loop) : loop_(std::move(loop)) {}

  EventLoop& loop() override { return *loop_; }

  void Run() override {
    // An application's callback may compute or block for seconds before it starts the next call.
    loop_->DisableTimeCache();
    loop_->Run();
  }
  void RunOnce(Duration max_wait) override { loop_->RunOnce(max_wait); }
  void Stop() override { loop_->Stop(); }
  void Post(Task task) override { loop_->Post(std::move(task)); }

  Result<std::unique_ptr<AsyncClient>> OpenClient(
      const ClientConfig& config, const std::shared_ptr<CredentialFile>& credential_file,
      const std::function<bool()>& is_interrupted) override;

 private:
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
};

Result<LinuxContext::Cluster> LinuxContext::OpenCluster(
    const ClientConfig& config, Credentials credentials,
    const std::shared_ptr<CredentialFile>& credential_file,
    const std::function<bool()>& is_interrupted) {
  RIDGEWAY_ASSIGN_OR_RETURN(resolver, SeedResolver::Create(config.seeds));
  RIDGEWAY_RETURN_IF_ERROR(resolver->WaitForAddresses(config.timeout, is_interrupted));
  const HostCacheFactory open_host_cache = CreateHostCacheFactory(config);
  std::shared_ptr<HostCache> host_cache = open_host_cache(credentials);
  Result<std::unique_ptr<ClientNetwork>> network =
      ClientNetwork::Create(*loop_, {.credentials = std::move(credentials),
                                     .credential_file = credential_file,
                                     .open_host_cache = open_host_cache,
                                     .seeds = resolver,
                                     .defers_tls = host_cache && HasSharedTicket(*host_cache),
                                     .force_tcp = config.force_tcp,
                                     .tickets_per_handshake = config.tickets_per_handshake});
  if (!network.ok()) return network.status();
  return Cluster{resolver, *std::move(network), std::move(host_cache)};
}

Result<std::unique_ptr<AsyncClient>> LinuxContext::OpenClient(
    const ClientConfig& config, const std::shared_ptr<CredentialFile>& credential_file,
    const std::function<bool()>& is_interrupted) {
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, credential_file->LoadOrFallBack());
  if (config.timeout <= Duration::zero() || config.timeout > 24h) {
    return Status(ErrorCode::kInvalidArgument, "timeout must be above 0 and at most 86400 s");
  }
  const ClusterKey key{config.seeds, credential_file->path(), GetCredentialsKey(credentials),
                       config.force_tcp, config.tickets_per_handshake};
  if (!clusters_.contains(key)) {
    Result<Cluster> cluster =
        OpenCluster(config, std::move(credentials), credential_file, is_interrupted);
    if (!cluster.ok()) return cluster.status();
    clusters_.emplace(key, *std::move(cluster));
  } else if (SeedResolver& seeds = *clusters_.at(key).seeds; seeds.Refresh(kMaxSeedAgeAtOpen)) {
    RIDGEWAY_RETURN_IF_ERROR(seeds.WaitForAddresses(config.timeout, is_interrupted));
  }
  const Cluster& cluster = clusters_.at(key);
  return CreateAsyncClient(scheduler_, cluster.network->CreateTransport(cluster.host_cache),
                           CreateSeeds(config.seeds, cluster.seeds), config);
}

}  // namespace

void SetContextFactory(ContextFactory* factory) { context_factory = factory; }

Result<std::unique_ptr<AsyncClient>> AsyncClient::Open(ClientContext& context,
                                                       const ClientConfig& config) {
  return context.impl().OpenClient(config, std::make_shared<CredentialFile>(config.credential_path),
                                   /*is_interrupted=*/nullptr);
}

Result<std::unique_ptr<ClientContext>> ClientContext::Create() {
  if (context_factory != nullptr) {
    return std::unique_ptr<ClientContext>(new ClientContext(context_factory->CreateContext()));
  }
  Result<std::unique_ptr<LinuxEventLoop>> loop = LinuxEventLoop::Create();
  if (!loop.ok()) return loop.status();
  return std::unique_ptr<ClientContext>(
      new ClientContext(std::make_unique<LinuxContext>(*std::move(loop))));
}

ClientContext::ClientContext(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

ClientContext::~ClientContext() {
  if (impl_->thread_.joinable()) Stop();
}

void ClientContext::Run() {
  if (started_context != this && impl_->thread_.joinable()) impl_->thread_.join();
  impl_->Run();
}

void ClientContext::Start() {
  if (impl_->thread_.joinable()) {  // A callback has stopped it.
    RIDGEWAY_CHECK(impl_->is_thread_stopping_ && started_context != this);
    impl_->thread_.join();
  }
  impl_->is_thread_stopping_ = false;
  impl_->thread_ = std::thread([this] {
    started_context = this;
    Run();
  });
}

void ClientContext::Stop() {
  // A second request would stay queued, and end the next run of the loop.
  const bool has_thread = started_context == this || impl_->thread_.joinable();
  if (!has_thread || !impl_->is_thread_stopping_.exchange(true)) impl_->Stop();
  if (started_context != this && impl_->thread_.joinable()) impl_->thread_.join();
}

void ClientContext::Post(std::function<void()> task) { impl_->Post(std::move(task)); }

ClientContext::TimerId ClientContext::StartTimer(std::chrono::nanoseconds delay,
                                                 std::function<void()> task) {
  return impl_->loop().StartTimer(delay, std::move(task));
}

void ClientContext::CancelTimer(TimerId timer) { impl_->loop().CancelTimer(timer); }

}  // namespace ridgeway
