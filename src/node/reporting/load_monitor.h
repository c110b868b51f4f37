#pragma once

#include <functional>

#include "node/clock_synchronizer.h"
#include "node/local_replicas.h"
#include "node/memory_account.h"
#include "node/node_options.h"
#include "node/trash_limiter.h"
#include "protocol/control.pb.h"

namespace ridgeway {

// Samples the node's CPU, request rates, memory, disk space, clock and certificate, and sets the
// replicas' space limits.
class LoadMonitor {
 public:
  // `on_space_changed` is called when load().space_level() has changed.
  LoadMonitor(const NodeRuntime& runtime, const NodeOptions& options, LocalReplicas& replicas,
              const ClockSynchronizer& clock, std::function<void()> on_space_changed);

  // Requires that `replicas` is open.
  void Start() { TakeSample(); }

  const pb::NodeLoad& load() const { return load_; }

  // The part of load().loop_utilization() in which the loop had a core. 1 if that is unknown.
  double GetLoopCpuShare() const { return loop_cpu_share_; }

  // `is_local` means that the datagrams of other nodes pass.
  void SetDatagramsBlocked(bool is_blocked, bool is_local);

  // See HealthMonitor.
  void SetFault(pb::NodeFault fault, bool is_local, bool avoids_leadership);

 private:
  void TakeSample();
  void UpdateRates(const ProcessUsage& usage);
  void UpdateUtilization(const ProcessUsage& usage, double seconds);
  void MeasureDiskSpace();
  void CheckClockAndCertificate();
  void UpdateLeadershipAvoidance();

  const NodeRuntime runtime_;
  const NodeOptions& options_;
  LocalReplicas& replicas_;
  const ClockSynchronizer& clock_;
  const std::function<void()> on_space_changed_;
  MemoryAccount memory_account_;
  TrashLimiter trash_limiter_{runtime_.loop, clock_, replicas_, options_.memory_limit_bytes};
  pb::NodeLoad load_;
  double loop_cpu_share_ = 1;
  bool is_blocked_locally_ = false;
  bool is_unhealthy_ = false;

  // At the start of the current rate window.
  TimePoint window_start_;
  ProcessUsage window_usage_;
  Duration window_busy_time_{};
  ReplicaMetrics window_metrics_;

  TimePoint next_disk_measurement_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
