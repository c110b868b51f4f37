#include "simulation/faults/seed_run.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <optional>

#include "base/check.h"
#include "bench/verify/checker.h"
#include "bench/verify/workload.h"
#include "client/client_factory.h"
#include "simulation/cluster/domain_checker.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/faults/garbage_checker.h"
#include "simulation/faults/invariant_checker.h"
#include "simulation/faults/random_repartitioner.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kClientCount = 4;
constexpr size_t kMaxRunningCount = 100;
constexpr size_t kMaxOperationCount = 1200;
constexpr Duration kFaultPhase = 3s;
constexpr Duration kProgressTimeout = 120s;

// Small limits, so that a run has snapshots, log truncation and segment recycling. If
// `is_first_node_full` is not null, that node has a memory limit, and reports a usage that follows
// it.
ClusterOptions GenerateClusterOptions(Random& random, const bool* is_first_node_full,
                                      bool fills_all_disks) {
  const size_t node_count = random.GenerateBetween(3, 6);
  const uint64_t snapshot_bytes = random.GenerateBool(0.6) ? 8 << 10 : 1 << 20;
  const Duration replacement_delay = random.GenerateBool(0.3) ? 500ms : 20s;
  const size_t relay_fan_out = random.GenerateBool(0.5) ? 2 : 16;
  const uint64_t max_retry_bytes = random.GenerateBool(0.3) ? 6 << 10 : 1 << 20;
  // A full disk then soon stops the log.
  const bool has_small_reserve = random.GenerateBool(0.3) || fills_all_disks;
  const uint32_t replica_count = node_count >= 5 && random.GenerateBool(0.2) ? 5 : 3;
  const double hot_read_rate =
      random.GenerateBool(0.4) ? static_cast<double>(random.GenerateBetween(5, 100)) : 0;
  return {.node_count = node_count,
          .replica_count = replica_count,
          .domain_count = random.GenerateBool(0.5) ? replica_count : node_count,
          .configure_node = [=](size_t index, NodeOptions& options) {
            if (index == 0 && is_first_node_full != nullptr) {
              options.memory_limit_bytes = 1'000'000'000;
              options.measure_usage = [=] {
                return ProcessUsage{*is_first_node_full ? 960'000'000U : 0U};
              };
            }
            options.replacement_delay = replacement_delay;
            options.relay_fan_out = relay_fan_out;
            options.hot_read_rate = hot_read_rate;
            options.max_retry_bytes = max_retry_bytes;
            options.raft.min_snapshot_log_bytes = snapshot_bytes;
            options.raft.max_cached_bytes = snapshot_bytes / 2;
            options.log.segment_bytes = 64 << 10;
            options.log.reserve_bytes = has_small_reserve ? 32 << 10 : 128 << 10;
          }};
}

class SeedRun {
 public:
  SeedRun(uint64_t seed, bool fills_all_disks)
      : sets_quotas_(seed % 3 == 0),
        fills_all_disks_(fills_all_disks),
        simulator_(seed),
        random_(simulator_.GetRandom()),
        cluster_(simulator_,
                 GenerateClusterOptions(random_, seed % 8 == 0 ? &is_first_node_full_ : nullptr,
                                        fills_all_disks)),
        checker_(simulator_, cluster_),

        workload_({.seed = seed,
                   .tree_count = 3,
                   .large_tree_count = random_.GenerateBool(0.2) ? 1U : 0U,
                   .flat_fraction = 0.15,
                   .moving_fraction = random_.GenerateBool(0.2) ? 0.2 : 0,
                   .may_purge_trash = seed % 8 == 0},
                  CreateClients(), [this] { return simulator_.Now().time_since_epoch(); }) {
    if (seed % 3 != 0) garbage_checker_.emplace(simulator_, cluster_);
  }

  SeedResult Run() {
    const Status status = RunPhases();
    return {status.message(), simulator_.GetTraceHash(), workload_.history().operations.size()};
  }

 private:
  static Status Fail(const std::string& message) { return Status(ErrorCode::kCorruption, message); }

  // Half of the clients give up soon, so that histories have writes with an unknown outcome.
  std::vector<AsyncClient*> CreateClients() {
    std::vector<AsyncClient*> clients;
    for (size_t index = 0; index < kClientCount; ++index) {
      const Duration timeout = index % 2 == 0 ? 10s : random_.GenerateDuration(300ms, 2s);
      Process& process = *client_processes_.emplace_back(&simulator_.AddMachine().Start());
      client_addresses_.push_back(process.GetAddress());
      clients.push_back(
          &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                           {cluster_.GetAddresses()}, {.timeout = timeout})));
    }
    return clients;
  }

  Status RunPhases() {
    if (!cluster_.WaitUntilSettled()) return Fail("the cluster did not form");
    const DomainChecker domain_checker(simulator_, cluster_);
    if (garbage_checker_) RIDGEWAY_RETURN_IF_ERROR(garbage_checker_->StartCollectors());
    RIDGEWAY_RETURN_IF_ERROR(Await("preparation", &verify::Workload::Prepare));
    if (fills_all_disks_) SetDisksFull(true);
    RunFaultPhase();
    if (!cluster_.WaitUntilSettled(kProgressTimeout)) {
      const Result<pb::StatusReply> status = cluster_.GetStatus();
      return Fail("the cluster did not settle: " +
                  (status.ok() ? status->ShortDebugString() : status.status().ToString()));
    }
    if (!simulator_.RunUntil([&] { return running_count_ == 0; }, kProgressTimeout)) {
      return Fail("an operation never returned");
    }
    RIDGEWAY_RETURN_IF_ERROR(Await("the final read", &verify::Workload::ReadEverything));
    RIDGEWAY_RETURN_IF_ERROR(WaitUntilQuiescent());
    checker_.CheckReplicas();
    checker_.CheckPartitions();
    if (!checker_.violations().empty()) return Fail(absl::StrJoin(checker_.violations(), "\n"));
    if (!domain_checker.violations().empty()) return Fail(domain_checker.violations().front());
    const verify::CheckResult result = verify::CheckHistory(workload_.history());
    if (!result.passed()) return Fail(result.explanation);
    const std::string violation =
        garbage_checker_ ? garbage_checker_->FindViolation(workload_.history()) : "";
    return violation.empty() ? Status() : Fail(violation);
  }

  Status Await(std::string_view name, void (verify::Workload::*start)(StatusCallback)) {
    auto result = std::make_shared<std::optional<Status>>();
    client_processes_[0]->GetLoop().StartTimer({}, [=, this] {
      (workload_.*start)([result](const Status& status) { *result = status; });
    });
    simulator_.RunUntil([&] { return result->has_value(); }, kProgressTimeout);
    const Status status = result->value_or(Status(ErrorCode::kUnavailable, "timed out"));
    return status.ok() ? status : Fail(fmt::format("{} failed: {}", name, status.ToString()));
  }

  void RunFaultPhase() {
    const RandomRepartitioner repartitioner(simulator_, cluster_,
                                            random_.GenerateDuration(3ms, 40ms), sets_quotas_);
    FaultInjector& injector = injector_.emplace(simulator_, cluster_, client_addresses_);
    operations_end_ = simulator_.Now() + kFaultPhase;
    max_interval_ = random_.GenerateBool(0.3) ? 2ms : 20ms;
    for (size_t index = 0; index < kClientCount; ++index) ScheduleOperation(index);
    simulator_.RunUntil(
        [&] {
          injector.OnEvent();
          is_first_node_full_ = simulator_.Now() > operations_end_ - kFaultPhase / 2;
          return operation_count_ == kMaxOperationCount && running_count_ == 0;
        },
        kFaultPhase);
    is_first_node_full_ = false;
    if (fills_all_disks_) SetDisksFull(false);
    injector.Heal();
  }

  void SetDisksFull(bool is_full) {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      Disk& disk = cluster_.GetMachine(index).GetDisk();
      disk.GetConditions().capacity_bytes =
          is_full ? disk.GetUsedBytes() : DiskConditions().capacity_bytes;
    }
  }

  // Open loop: a client whose writes hang at a deposed leader must go on reading from it.
  void ScheduleOperation(size_t client_index) {
    EventLoop& loop = client_processes_[client_index]->GetLoop();
    loop.StartTimer(random_.GenerateDuration({}, max_interval_), [=, this] {
      if (simulator_.Now() >= operations_end_ || operation_count_ == kMaxOperationCount) return;
      if (running_count_ < kMaxRunningCount) {
        ++operation_count_;
        ++running_count_;
        workload_.StartOperation(client_index, [this] { --running_count_; });
      }
      ScheduleOperation(client_index);
    });
  }

  // Delayed messages of the fault phase may still create work, so it first lets them arrive.
  Status WaitUntilQuiescent() {
    simulator_.RunFor(operations_end_ + 2s - std::min(operations_end_ + 2s, simulator_.Now()));
    const TimePoint deadline = simulator_.Now() + kProgressTimeout;
    for (;; simulator_.RunFor(50ms)) {
      std::string work = checker_.DescribeRemainingWork();
      if (work.empty() && garbage_checker_) work = garbage_checker_->DescribeBacklog();
      if (work.empty()) return {};
      if (simulator_.Now() > deadline) return Fail("no quiescence: " + work);
    }
  }

  const bool sets_quotas_;
  const bool fills_all_disks_;
  bool is_first_node_full_ = false;
  Simulator simulator_;
  Random& random_;
  SimulatedCluster cluster_;
  InvariantChecker checker_;
  std::optional<GarbageChecker> garbage_checker_;
  std::vector<Process*> client_processes_;
  std::vector<Address> client_addresses_;
  verify::Workload workload_;
  std::optional<FaultInjector> injector_;
  TimePoint operations_end_;
  Duration max_interval_{};
  size_t operation_count_ = 0;
  size_t running_count_ = 0;
};

}  // namespace

SeedResult RunSeed(uint64_t seed, bool fills_all_disks) {
  return SeedRun(seed, fills_all_disks).Run();
}

}  // namespace ridgeway::simulation
