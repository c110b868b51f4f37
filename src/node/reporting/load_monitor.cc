#include "node/reporting/load_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "node/replica_memory_limits.h"
#include "runtime/security/credentials.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

constexpr Duration kSampleInterval = 125ms;
constexpr Duration kMinRateWindow = 450ms;
constexpr Duration kDiskMeasurementInterval = 5s;

// A replica that has applied nothing loads a snapshot while it receives it.
bool MayBeLoadingState(const raft::GroupStatus& group) {
  return group.is_loading || (group.applied_index == 0 && group.refused_state_bytes == 0);
}

}  // namespace

LoadMonitor::LoadMonitor(const NodeRuntime& runtime, const NodeOptions& options,
                         LocalReplicas& replicas, const ClockSynchronizer& clock,
                         std::function<void()> on_space_changed)
    : runtime_(runtime),
      options_(options),
      replicas_(replicas),
      clock_(clock),
      on_space_changed_(std::move(on_space_changed)),
      memory_account_(options.memory_limit_bytes,
                      options.process_memory_bytes + options.memory_reserve_bytes),
      window_start_(runtime.loop.Now()),
      timer_(runtime.loop) {
  load_.set_memory_limit_bytes(options.memory_limit_bytes);
}

void LoadMonitor::TakeSample() {
  timer_.Start(kSampleInterval, [this] { TakeSample(); });
  uint64_t state_bytes = 0;
  for (const auto& [id, member] : replicas_.members()) {
    if (member->replica != nullptr) state_bytes += member->replica->state().GetBytes();
  }
  const ProcessUsage usage =
      options_.measure_usage ? options_.measure_usage() : ProcessUsage{state_bytes};
  load_.set_resident_bytes(usage.resident_bytes);
  if (runtime_.loop.Now() - window_start_ >= kMinRateWindow) UpdateRates(usage);
  if (runtime_.loop.Now() >= next_disk_measurement_) MeasureDiskSpace();
  CheckClockAndCertificate();

  const std::vector<raft::GroupStatus> groups = replicas_.host().GetGroupStatuses();
  const bool is_loading = std::ranges::any_of(groups, MayBeLoadingState);
  uint64_t replay_excess_bytes = 0;
  for (const raft::GroupStatus& group : groups) replay_excess_bytes += group.replay_excess_bytes;
  memory_account_.SetReplayExcessBytes(replay_excess_bytes);
  if (options_.measure_usage)
    memory_account_.SetTransientBytes(SumTransientBytes(replicas_) + usage.http_bytes);
  const uint64_t used_bytes = usage.resident_bytes + options_.memory_reserve_bytes;
  memory_account_.Update(used_bytes, state_bytes, is_loading);
  if (const uint64_t limit_bytes = options_.memory_limit_bytes; limit_bytes != 0) {
    // A replica that has its state must not take the memory of those that load or receive theirs.
    const uint64_t reserved_bytes = replicas_.host().GetReservedStateBytes();
    const int64_t unreserved_bytes =
        is_loading || reserved_bytes > state_bytes
            ? memory_account_.GetStateCeilingBytes() - static_cast<int64_t>(reserved_bytes)
            : INT64_MAX;
    LimitPinnedPages(replicas_, limit_bytes, used_bytes, unreserved_bytes);
    LimitVerificationMemory(replicas_, limit_bytes, used_bytes);
    LimitStateGrowth(replicas_, options_,
                     std::min(memory_account_.state_headroom_bytes(), unreserved_bytes),
                     used_bytes + reserved_bytes - std::min(reserved_bytes, state_bytes));
    LimitRouteGrowth(replicas_, memory_account_.GetBudget().write_bytes);
    load_.set_spare_memory_bytes(memory_account_.GetBudget().write_bytes);
  }
  trash_limiter_.EnforceLimits(groups, memory_account_.free_bytes());
  replicas_.host().LimitStateBytes(std::min<uint64_t>(
      trash_limiter_.GetMaxStateBytes(),
      std::max<int64_t>(static_cast<int64_t>(state_bytes) + memory_account_.state_headroom_bytes(),
                        0)));
  memory_account_.SetExemptBytes(trash_limiter_.GetExemptBytes());
  if (trash_limiter_.purgeable_bytes() > 0) memory_account_.ClearHysteresis();
  MemoryBudget budget = memory_account_.GetBudget();
  budget.eventual_growth_bytes += trash_limiter_.purgeable_bytes();
  budget.awaits_garbage_delay =
      budget.eventual_growth_bytes == 0 &&
      trash_limiter_.delayed_garbage_bytes() > trash_limiter_.GetExemptGarbageBytes();
  load_.set_awaits_garbage_delay(budget.awaits_garbage_delay);
  budget.write_bytes /= CountMemoryShares(replicas_);
  replicas_.UpdateMemoryBudgets(budget);
  const SpaceLevel disk_level = replicas_.host().GetLog().GetSpaceLevel();
  const SpaceLevel level =
      std::max(disk_level,
               budget.eventual_growth_bytes == 0 ? SpaceLevel::kNoGrowth : SpaceLevel::kAllWrites);
  replicas_.UpdateSpaceLimits(level);
  if (static_cast<uint32_t>(level) == load_.space_level()) return;
  load_.set_space_level(static_cast<uint32_t>(level));
  spdlog::warn(
      "event=space_changed exhausted={} level={} resident_bytes={} limit_bytes={} disk_full={}",
      level != SpaceLevel::kAllWrites, load_.space_level(), usage.resident_bytes,
      options_.memory_limit_bytes, disk_level != SpaceLevel::kAllWrites);
  on_space_changed_();
}

void LoadMonitor::UpdateRates(const ProcessUsage& usage) {
  const double seconds = ToSeconds(runtime_.loop.Now() - window_start_);
  const ReplicaMetrics metrics = replicas_.GetTotalMetrics();
  UpdateUtilization(usage, seconds);
  load_.set_lookups_per_second((metrics.lookup_count - window_metrics_.lookup_count) / seconds);
  load_.set_writes_per_second((metrics.write_count - window_metrics_.write_count) / seconds);
  load_.set_lookup_p99_ms(ToMilliseconds(
      (metrics.lookup_latency - window_metrics_.lookup_latency).EstimateQuantile(0.99)));
  load_.set_write_p99_ms(ToMilliseconds(
      (metrics.write_latency - window_metrics_.write_latency).EstimateQuantile(0.99)));
  window_start_ = runtime_.loop.Now();
  window_metrics_ = metrics;
}

void LoadMonitor::UpdateUtilization(const ProcessUsage& usage, double seconds) {
  const ProcessUsage previous = std::exchange(window_usage_, usage);
  load_.set_cpu_utilization(ToSeconds(usage.cpu_time - previous.cpu_time) / seconds);
  const Duration wait_time = usage.loop_core_wait_time - previous.loop_core_wait_time;
  const Duration runnable_time = usage.loop_cpu_time - previous.loop_cpu_time + wait_time;
  // Unlike the kernel's counts, the length of the tasks includes the hypervisor's steal time.
  const Duration busy_time = runtime_.loop.GetBusyTime() - window_busy_time_;
  window_busy_time_ += busy_time;
  const auto get_fraction = [&](Duration time) {
    return std::clamp(ToSeconds(time) / seconds, 0.0, 1.0);
  };
  load_.set_loop_utilization(get_fraction(std::max(runnable_time, busy_time)));
  load_.set_core_wait_fraction(get_fraction(wait_time));
  const double cpu_fraction = get_fraction(runnable_time - wait_time);
  loop_cpu_share_ = cpu_fraction > 0 ? cpu_fraction / load_.loop_utilization() : 1;
}

void LoadMonitor::CheckClockAndCertificate() {
  load_.set_clock_skew_ms(clock_.GetSkew() / 1ms);
  load_.set_is_clock_tied(clock_.is_tied());
  const int64_t expires_at_s = options_.process.certificate_expires_at_s();
  if (expires_at_s == 0) return;
  const std::chrono::seconds remaining(expires_at_s - clock_.GetWallTime(runtime_.loop.Now()) / 1s);
  load_.set_certificate_expired(remaining <= 0s);
  load_.set_certificate_expires_soon(remaining > 0s && remaining < kExpiryWarningPeriod);
  UpdateLeadershipAvoidance();
}

void LoadMonitor::SetDatagramsBlocked(bool is_blocked, bool is_local) {
  load_.set_datagrams_blocked(is_blocked);
  is_blocked_locally_ = is_blocked && is_local;
  UpdateLeadershipAvoidance();
}

void LoadMonitor::SetFault(pb::NodeFault fault, bool is_local, bool avoids_leadership) {
  load_.set_fault(fault);
  load_.set_is_fault_local(is_local);
  is_unhealthy_ = avoids_leadership;
  replicas_.host().SetHasLocalFault(is_local);
  UpdateLeadershipAvoidance();
}

// No client or peer can open a connection to a node whose certificate has expired.
void LoadMonitor::UpdateLeadershipAvoidance() {
  replicas_.host().SetAvoidsLeadership(is_blocked_locally_ || load_.certificate_expired() ||
                                       is_unhealthy_);
}

void LoadMonitor::MeasureDiskSpace() {
  next_disk_measurement_ = TimePoint::max();
  auto free_bytes = std::make_shared<uint64_t>();
  runtime_.loop.RunInBackground(
      BackgroundExecutor::kBulk,
      [&file_system = runtime_.file_system, free_bytes] {
        if (const Result<uint64_t> result = file_system.GetFreeBytes(); result.ok()) {
          *free_bytes = *result;
        }
      },
      guard_.Wrap([this, free_bytes] {
        load_.set_free_disk_bytes(*free_bytes);
        next_disk_measurement_ = runtime_.loop.Now() + kDiskMeasurementInterval;
      }));
}

}  // namespace ridgeway
