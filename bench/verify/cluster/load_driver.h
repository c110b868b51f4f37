#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "bench/verify/cluster/repartitioner.h"
#include "bench/verify/workload.h"
#include "ridgeway/async_client.h"

namespace ridgeway::verify {

struct LoadOptions {
  size_t client_count = 32;
  double rate = 5000;  // Operations a second, unless the clients are all waiting for replies.
  bool repartitions = false;
};

// Runs workloads on real clients. Each call runs the event loop on the calling thread, and returns
// when no request is in flight.
class LoadDriver {
 public:
  // Every fourth client gets a short timeout instead of that of `config`, so that faults cause
  // unavailable and outcome_unknown. Besides those of `options` there are mostly idle clients,
  // whose outdated routes and leaders bring requests to nodes that must no longer answer them.
  static Result<std::unique_ptr<LoadDriver>> Open(const ClientConfig& config,
                                                  const LoadOptions& options);

  // Returns a prepared workload. Destroy it before the driver.
  Result<std::unique_ptr<Workload>> PrepareWorkload(const WorkloadOptions& options);

  // Applies the load for as long as `task` runs on another thread.
  Result<std::vector<PartitionChange>> RunLoad(Workload& workload, uint64_t seed,
                                               const std::function<Status()>& task);

  Status ReadEverything(Workload& workload);
  Status RemoveTree(const std::string& path);

  // The datagrams of reads that the clients have sent to relays.
  uint64_t GetRelayedFrameCount() const;

 private:
  using Starter = std::function<void(std::function<void()> done)>;

  explicit LoadDriver(const LoadOptions& options) : options_(options) {}

  Status RunUntilDone(const std::function<void(StatusCallback)>& start);
  std::string FetchRelayPlans();
  Clock MakeClock() const;

  // Calls `start` once in each `interval`, but never before its last call is done.
  void RunPeriodically(Duration interval, Duration delay, const Starter& start);

  LoadOptions options_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  std::unique_ptr<ClientContext> context_;
  std::vector<std::unique_ptr<AsyncClient>> clients_;
  bool is_stopping_ = false;
  size_t running_loop_count_ = 0;
};

}  // namespace ridgeway::verify
