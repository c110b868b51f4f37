#include "bench/verify/cluster/load_driver.h"

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/errors.h"
#include "bench/verify/cluster/relay_plans.h"
#include "client/client_core.h"
#include "client/control.h"

namespace ridgeway::verify {
namespace {

constexpr size_t kShortTimeoutPeriod = 4;
constexpr Duration kShortTimeout = 200ms;
constexpr size_t kOperationsPerClient = 2;
constexpr size_t kIdleClientCount = 200;
constexpr Duration kIdleClientInterval = 1s;
constexpr size_t kConcurrentChangeCount = 3;
constexpr Duration kChangeInterval = 20ms;
constexpr Duration kPlanInterval = 250ms;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kMaxStopDelay = 50ms;

}  // namespace

Result<std::unique_ptr<LoadDriver>> LoadDriver::Open(const ClientConfig& config,
                                                     const LoadOptions& options) {
  std::unique_ptr<LoadDriver> driver(new LoadDriver(options));
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  driver->context_ = std::move(context);
  for (size_t number = 1; number <= options.client_count + kIdleClientCount; ++number) {
    ClientConfig client_config = config;
    if (number % kShortTimeoutPeriod == 0) client_config.timeout = kShortTimeout;
    RIDGEWAY_ASSIGN_OR_RETURN(client, AsyncClient::Open(*driver->context_, client_config));
    driver->clients_.push_back(std::move(client));
  }
  return driver;
}

Clock LoadDriver::MakeClock() const {
  return [start_time = start_time_] { return std::chrono::steady_clock::now() - start_time; };
}

Result<std::unique_ptr<Workload>> LoadDriver::PrepareWorkload(const WorkloadOptions& options) {
  std::vector<AsyncClient*> clients;
  clients.reserve(clients_.size());
  for (const auto& client : clients_) clients.push_back(client.get());
  auto workload = std::make_unique<Workload>(options, std::move(clients), MakeClock());
  RIDGEWAY_RETURN_IF_ERROR(
      RunUntilDone([&](StatusCallback done) { workload->Prepare(std::move(done)); }));
  return workload;
}

Status LoadDriver::ReadEverything(Workload& workload) {
  return RunUntilDone([&](StatusCallback done) { workload.ReadEverything(std::move(done)); });
}

Status LoadDriver::RemoveTree(const std::string& path) {
  return RunUntilDone([&](StatusCallback done) {
    clients_[0]->RemoveTree(path, {.permanent = true}, std::move(done));
  });
}

Status LoadDriver::RunUntilDone(const std::function<void(StatusCallback)>& start) {
  Status result;
  context_->Post([&] {
    start([&](Status status) {
      result = std::move(status);
      context_->Stop();
    });
  });
  context_->Run();
  return result;
}

// Returns none if the status is unavailable, or if the credentials may not read it.
std::string LoadDriver::FetchRelayPlans() {
  pb::ControlRequest request;
  request.mutable_status();
  std::string plans;
  std::ignore = RunUntilDone([&](StatusCallback done) {
    SendControlRequest(
        *clients_[0], request, kStatusTimeout,
        [&plans, done = std::move(done)](const Result<pb::ControlReply>& reply) mutable {
          if (reply.ok()) plans = EncodeRelayPlans(reply->status());
          done(Status());
        });
  });
  return plans;
}

uint64_t LoadDriver::GetRelayedFrameCount() const {
  uint64_t count = 0;
  for (const auto& client : clients_)
    count += client->core().dispatcher().hot_shards().relayed_frame_count();
  return count;
}

Result<std::vector<PartitionChange>> LoadDriver::RunLoad(Workload& workload, uint64_t seed,
                                                         const std::function<Status()>& task) {
  const std::string relay_plans = FetchRelayPlans();
  Repartitioner repartitioner(*clients_[0], workload, MakeClock(), seed);
  const size_t operation_loop_count = options_.client_count * kOperationsPerClient;
  const size_t change_loop_count = options_.repartitions ? kConcurrentChangeCount : 0;
  const auto spacing = std::chrono::duration_cast<Duration>(1.0s / options_.rate);
  is_stopping_ = false;
  running_loop_count_ = operation_loop_count + kIdleClientCount + change_loop_count + 1;
  RunPeriodically(kPlanInterval, 0s, [&](const auto& done) {
    for (size_t index = 1; index < clients_.size(); index += 3) {
      clients_[index]->core().dispatcher().hot_shards().OnReply({.read_plans = relay_plans},
                                                                std::chrono::steady_clock::now());
    }
    done();
  });
  const auto make_starter = [&workload](size_t client_index) {
    return [&workload, client_index](std::function<void()> done) {
      workload.StartOperation(client_index, std::move(done));
    };
  };
  for (size_t index = 0; index < operation_loop_count; ++index) {
    RunPeriodically(spacing * operation_loop_count, spacing * index,
                    make_starter(index % options_.client_count));
  }
  for (size_t index = 0; index < kIdleClientCount; ++index) {
    RunPeriodically(kIdleClientInterval, kIdleClientInterval * index / kIdleClientCount,
                    make_starter(options_.client_count + index));
  }
  for (size_t index = 0; index < change_loop_count; ++index) {
    RunPeriodically(kChangeInterval, kChangeInterval,
                    [&](auto done) { repartitioner.StartChange(std::move(done)); });
  }
  Status task_status;
  std::thread task_thread([&] {
    task_status = task();
    context_->Post([this] { is_stopping_ = true; });
  });
  context_->Run();
  task_thread.join();
  RIDGEWAY_RETURN_IF_ERROR(task_status);
  return repartitioner.changes();
}

void LoadDriver::RunPeriodically(Duration interval, Duration delay, const Starter& start) {
  const Duration step = std::min(delay, kMaxStopDelay);
  context_->StartTimer(step, [this, interval, remaining_delay = delay - step, start] {
    if (is_stopping_) {
      if (--running_loop_count_ == 0) context_->Stop();
      return;
    }
    if (remaining_delay > 0s) return RunPeriodically(interval, remaining_delay, start);
    start([this, interval, start, due_time = std::chrono::steady_clock::now() + interval] {
      const Duration remaining = due_time - std::chrono::steady_clock::now();
      RunPeriodically(interval, std::max(remaining, Duration::zero()), start);
    });
  });
}

}  // namespace ridgeway::verify
