#include "simulation/scenarios/open_loop_load.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "client/client_factory.h"

namespace ridgeway::simulation {
namespace {

// As with ClientConfig::force_tcp.
class TcpTransport final : public ClientTransport {
 public:
  explicit TcpTransport(std::unique_ptr<ClientTransport> transport)
      : transport_(std::move(transport)) {}

  void SetHandler(Handler* handler) override { transport_->SetHandler(handler); }

  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery /*delivery*/) override {
    transport_->Send(node, destination, frame, Delivery::kStream);
  }

 private:
  const std::unique_ptr<ClientTransport> transport_;
};

}  // namespace

OpenLoopLoad::OpenLoopLoad(Scenario& scenario, size_t client_count, bool uses_tcp,
                           const std::string& credential_name)
    : simulator_(scenario.simulator()), machine_(simulator_.AddMachine()) {
  Process& process = machine_.Start();
  const auto look_up_root = [](AsyncClient& client, const Completion& done) {
    client.Lookup("/", {}, [done](const auto& entry) { done(entry.ok()); });
  };
  while (clients_.size() < client_count) {
    std::unique_ptr<ClientTransport> transport =
        process.CreateClientTransport({credential_name, Role::kAdmin});
    if (uses_tcp) transport = std::make_unique<TcpTransport>(std::move(transport));
    clients_.push_back(&process.Adopt(CreateAsyncClient(process.GetLoop(), std::move(transport),
                                                        {scenario.cluster().GetAddresses()}, {})));
    StartRequest(look_up_root, *clients_.back());
    RIDGEWAY_CHECK(simulator_.RunUntil([this] { return pending_count_ == 0; }, 60s));
  }
  samples_.clear();
}

void OpenLoopLoad::StartRequest(const RequestStarter& start_request, AsyncClient& client) {
  ++pending_count_;
  start_request(client, [this, started_at = simulator_.Now()](bool is_ok) {
    --pending_count_;
    samples_.push_back({started_at, simulator_.Now(), is_ok});
  });
}

TimePoint OpenLoopLoad::OfferRequests(const RequestStarter& start_request, double rate,
                                      Duration duration) {
  const TimePoint begin = simulator_.Now();
  Random& random = simulator_.GetRandom();
  while (simulator_.Now() < begin + duration) {
    StartRequest(start_request, *clients_[random.GenerateBelow(clients_.size())]);
    const double uniform = static_cast<double>(random.GenerateBelow(1 << 30) + 1) / (1 << 30);
    simulator_.RunFor(FromSeconds(-std::log(uniform) / rate));
  }
  return begin;
}

OpenLoopLoad::Summary OpenLoopLoad::Summarize(TimePoint begin, TimePoint end) {
  RIDGEWAY_CHECK(simulator_.RunUntil([this] { return pending_count_ == 0; }, 10min));
  Summary summary;
  std::vector<double> latencies_ms;
  for (const Sample& sample : samples_) {
    if (sample.started_at < begin || sample.started_at >= end) continue;
    latencies_ms.push_back(ToSeconds(sample.ended_at - sample.started_at) * 1000);
    if (!sample.is_ok) ++summary.failed_count;
  }
  RIDGEWAY_CHECK(!latencies_ms.empty());
  std::ranges::sort(latencies_ms);
  summary.count = latencies_ms.size();
  summary.p50_ms = latencies_ms[summary.count / 2];
  summary.p99_ms = latencies_ms[summary.count * 99 / 100];
  summary.p999_ms = latencies_ms[summary.count * 999 / 1000];
  summary.max_ms = latencies_ms.back();
  return summary;
}

double OpenLoopLoad::GetGoodput(TimePoint begin, TimePoint end) const {
  const auto count = std::ranges::count_if(samples_, [&](const Sample& sample) {
    return sample.is_ok && sample.ended_at >= begin && sample.ended_at < end;
  });
  return static_cast<double>(count) / ToSeconds(end - begin);
}

uint64_t OpenLoopLoad::CountAttempts() const {
  uint64_t attempt_count = 0;
  for (const AsyncClient* client : clients_) attempt_count += client->GetStatistics().attempt_count;
  return attempt_count;
}

}  // namespace ridgeway::simulation
