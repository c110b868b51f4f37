#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>

#include "bench/generator/client_sampler.h"
#include "bench/generator/plan.h"
#include "bench/generator/schedule.h"
#include "bench/measure/measurements.h"
#include "bench/model/checks.h"
#include "bench/model/index_range.h"
#include "protocol/control.pb.h"

namespace ridgeway::bench {

// One measured operation.
struct Request {
  Duration scheduled_time{0};
  TrafficClass traffic_class = TrafficClass::kForeground;
  RequestKind kind = RequestKind::kLookup;
};

// One generator process: an event loop, its share of the clients, their arrival schedule, and the
// measurements. Workloads fill the schedule and report each request here.
class Generator {
 public:
  // Beyond this, arrivals fail without being sent, which bounds the memory under overload.
  static constexpr uint64_t kMaxPendingCount = 1'000'000;

  // `client_range` is this process's part of [0, options.client_count).
  static Result<std::unique_ptr<Generator>> Create(const ClientConfig& config,
                                                   const RunOptions& options, const Plan& plan,
                                                   IndexRange client_range);

  const RunOptions& options() const { return options_; }
  const Plan& plan() const { return plan_; }
  IndexRange client_range() const { return client_range_; }
  Duration timeout() const { return config_.timeout; }
  ClientPool& clients() { return *clients_; }
  Schedule& schedule() { return schedule_; }
  Random& random() { return random_; }
  Measurements& measurements() {
    histogram_writer_.Flush();
    return measurements_;
  }

  // See LinuxEventLoop::InhibitHalts.
  void InhibitHalts() { loop_->InhibitHalts(); }

  // This process's part of a rate or a count of the whole run.
  double GetRateShare(double rate) const;
  uint64_t GetCountShare(uint64_t count) const;

  size_t GenerateClientIndex() { return client_sampler_.GenerateIndex(clients_->size()); }
  AsyncClient& GenerateClient() { return clients_->GetClient(GenerateClientIndex()); }

  // The offset from the start of the run.
  Duration Now() const { return std::chrono::steady_clock::now() - start_time_; }

  // Returns false, and records `count` failures, if the request must not be sent: too many are
  // pending, or it is later than the client's timeout. Otherwise call EndRequest `count` times.
  bool BeginRequest(const Request& request, uint64_t count = 1);

  // Records the latency. Returns true if `code` is an answer, which the caller must check.
  bool EndRequest(const Request& request, ErrorCode code);

  // Counts a wrong answer if there is a violation.
  void ReportViolation(std::string_view operation, std::string_view path,
                       const Violation& violation);

  // Run does not return between these two calls. For work that is not a measured request.
  void BeginTask() { ++pending_count_; }
  void EndTask() { --pending_count_; }

  // Reads `scan` to its end or its first error, and then destroys it.
  void ReadScan(std::unique_ptr<AsyncScan> scan, std::function<void(const EntryPage&)> on_page,
                std::function<void(ErrorCode)> done);

  // Lists `path` with a new client on another thread, which also runs `on_page`. A long listing
  // takes a whole core, so on the loop it would delay the requests of all other clients.
  void ListInBackground(std::string path, std::function<void(const EntryPage&)> on_page,
                        std::function<void(ErrorCode)> done);

  // Outside Run: starts tasks 0 to `count` - 1, at most `concurrency` at a time, and waits for
  // them. Each must call EndTask.
  void RunTasks(uint64_t count, uint64_t concurrency, const std::function<void(uint64_t)>& start);

  // Outside Run: makes every client obtain its ticket and one answer.
  Status ConnectClients(std::string_view path);

  // Outside Run: sends a control request, and waits for its reply.
  Result<pb::ControlReply> CallCluster(const pb::ControlRequest& request);

  // Outside Run: serves the loop for `duration`.
  void RunLoopFor(Duration duration);

  // Runs the schedule from `start_time` until the plan has ended and nothing is pending. Publishes
  // the number of answered requests in `progress`.
  void Run(TimePoint start_time, std::atomic<uint64_t>& progress);

 private:
  Generator(std::unique_ptr<LinuxEventLoop> loop, std::unique_ptr<ClientPool> clients,
            ClientConfig config, RunOptions options, Plan plan, IndexRange client_range);

  bool IsFinished() const { return schedule_.IsEmpty() && pending_count_ == 0; }
  void RunIteration();
  void RunDueArrivals();
  void RecordLatency(const Request& request, Duration latency, uint64_t count, bool has_failed);
  void RecordShardLatency(const Request& request, Duration latency);
  Duration GetPlanTime(const Request& request) const;
  void RecordFailure(const Request& request, std::string_view cause, uint64_t count);
  void RecordClientStatistics(size_t phase);

  std::unique_ptr<LinuxEventLoop> loop_;
  std::unique_ptr<ClientPool> clients_;
  ClientConfig config_;
  RunOptions options_;
  Plan plan_;
  IndexRange client_range_;
  Random random_;
  Schedule schedule_;
  ClientSampler client_sampler_{*clients_, random_, clients_->size()};
  Measurements measurements_;
  HistogramWriter histogram_writer_;  // For the windows and phases of `measurements_`.
  TimePoint start_time_;
  Duration arrival_time_{0};  // When the latest arrival was run.
  uint64_t pending_count_ = 0;
  uint64_t answered_count_ = 0;
};

}  // namespace ridgeway::bench
