#include "bench/generator/client_pool.h"

#include <utility>

#include "admin/errors.h"
#include "base/check.h"
#include "client/client_core.h"
#include "client/client_factory.h"
#include "runtime/linux/client/file_host_cache.h"
#include "runtime/linux/net/seed_resolver.h"

namespace ridgeway::bench {
namespace {

constexpr std::pair<const char*, uint64_t ClientStatistics::*> kStatistics[] = {
    {"requests", &ClientStatistics::request_count},
    {"attempts", &ClientStatistics::attempt_count},
    {"timeouts", &ClientStatistics::timeout_count},
    {"redirects", &ClientStatistics::redirect_count},
    {"not_leader", &ClientStatistics::not_leader_count},
    {"overloaded", &ClientStatistics::overloaded_count},
    {"route_queries", &ClientStatistics::route_query_count}};

}  // namespace

class ClientPool::FilteredTransport : public ClientTransport, private ClientTransport::Handler {
 public:
  FilteredTransport(std::unique_ptr<ClientTransport> transport, const bool& is_connected)
      : transport_(std::move(transport)), is_connected_(is_connected) {
    transport_->SetHandler(this);
  }

  void Close() { transport_.reset(); }

  void SetHandler(ClientTransport::Handler* handler) override { handler_ = handler; }

  void SetTicketSources(const std::vector<Address>& nodes) override {
    if (transport_) transport_->SetTicketSources(nodes);
  }

  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery delivery) override {
    if (is_connected_ && transport_) transport_->Send(node, destination, frame, delivery);
  }

 private:
  void OnFrame(const Address& node, std::string_view frame) override {
    if (is_connected_) handler_->OnFrame(node, frame);
  }
  void OnUnreachable(const Address& node) override {
    if (is_connected_) handler_->OnUnreachable(node);
  }
  void OnAuthenticationFailure(const Address& node, const Status& error) override {
    handler_->OnAuthenticationFailure(node, error);
  }
  void OnClusterChosen(const Result<ClusterChoice>& choice) override {
    handler_->OnClusterChosen(choice);
  }
  std::vector<Address> GetKnownNodes() const override { return handler_->GetKnownNodes(); }
  bool AwaitsReplies() const override { return handler_->AwaitsReplies(); }
  void PrefetchReplyState() const override { handler_->PrefetchReplyState(); }

  std::unique_ptr<ClientTransport> transport_;
  const bool& is_connected_;
  ClientTransport::Handler* handler_ = nullptr;
};

ClientPool::ClientPool(LinuxEventLoop& loop, ClientConfig config)
    : loop_(loop), config_(std::move(config)) {}

ClientPool::~ClientPool() = default;

Result<std::unique_ptr<ClientPool>> ClientPool::Create(LinuxEventLoop& loop,
                                                       const ClientConfig& config, size_t count,
                                                       bool has_outages) {
  std::unique_ptr<ClientPool> pool(new ClientPool(loop, config));
  RIDGEWAY_ASSIGN_OR_RETURN(seeds, SeedResolver::Create(config.seeds));
  RIDGEWAY_RETURN_IF_ERROR(seeds->WaitForAddresses(config.timeout));
  pool->has_outages_ = has_outages;
  pool->seeds_ = FlattenSeeds(seeds->GetAddresses());
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(config.credential_path));
  pool->network_options_ = {.credentials = credentials,
                            .seeds = seeds,
                            .force_tcp = config.force_tcp,
                            .tickets_per_handshake = config.tickets_per_handshake};
  RIDGEWAY_RETURN_IF_ERROR(pool->AddClients(count));
  return pool;
}

Status ClientPool::AddClients(size_t count) {
  RIDGEWAY_ASSIGN_OR_RETURN(network, ClientNetwork::Create(loop_, network_options_));
  networks_.push_back(std::move(network));
  for (size_t index = 0; index < count; ++index) {
    std::unique_ptr<ClientTransport> transport = networks_.back()->CreateTransport();
    if (has_outages_) {
      auto filter = std::make_unique<FilteredTransport>(std::move(transport), is_connected_);
      transports_.push_back(filter.get());
      transport = std::move(filter);
    }
    clients_.push_back(CreateClient(std::move(transport)));
  }
  return Status();
}

std::unique_ptr<AsyncClient> ClientPool::CreateClient(std::unique_ptr<ClientTransport> transport) {
  auto client = CreateAsyncClient(scheduler_, std::move(transport), {seeds_}, config_);
  client->core().dispatcher().SetCompletionShardOutput(&completion_shard_);
  return client;
}

Status ClientPool::Restart() {
  const size_t count = clients_.size();
  for (FilteredTransport* transport : std::exchange(transports_, {})) transport->Close();
  for (auto& client : std::exchange(clients_, {})) extra_clients_.push_back(std::move(client));
  network_options_.tickets_per_handshake = 1;
  return AddClients(count);
}

Status ClientPool::SeparateHandshakes() {
  network_options_.tickets_per_handshake = 1;
  return AddClients(0);
}

AsyncClient& ClientPool::AddExtraClient(const std::string& cache_directory) {
  std::shared_ptr<HostCache> cache;
  if (!cache_directory.empty()) {
    cache = OpenHostCache(cache_directory, network_options_.credentials, config_.seeds);
  }
  return *extra_clients_.emplace_back(
      CreateClient(networks_.back()->CreateTransport(std::move(cache))));
}

Counters ClientPool::TakeStatistics() {
  Counters increases;
  for (const auto& [name, member] : kStatistics) {
    uint64_t sum = 0;
    for (const auto& client : clients_) sum += client->GetStatistics().*member;
    for (const auto& client : extra_clients_) sum += client->GetStatistics().*member;
    increases[name] = sum - std::exchange(taken_statistics_[name], sum);
  }
  return increases;
}

}  // namespace ridgeway::bench
