#include "node/reporting/starvation_detector.h"

#include <spdlog/spdlog.h>

namespace ridgeway {
namespace {

// A starved loop is runnable for at least this fraction of the time, and runs for at most this
// share of that.
constexpr double kMinUtilization = 0.5;
constexpr double kMaxCpuShare = 0.25;

constexpr float kMinWriteP99Ms = 50;
constexpr int kMinSlowWindowCount = 2;  // A pause of the process looks like one such window.

// Without its leaderships the node is nearly idle, and cannot tell whether the shortage lasts.
constexpr Duration kHandoverDuration = 10s;
constexpr Duration kDeclineDuration = 1s;

}  // namespace

void StarvationDetector::ObserveWindow(const pb::NodeLoad& load, double loop_cpu_fraction,
                                       const LocalReplicas& replicas) {
  const bool is_starved = load.loop_utilization() >= kMinUtilization && loop_cpu_fraction > 0 &&
                          loop_cpu_fraction <= kMaxCpuShare * load.loop_utilization();
  slow_window_count_ =
      is_starved && load.write_p99_ms() >= kMinWriteP99Ms ? slow_window_count_ + 1 : 0;
  if (!is_starved) return;
  if (slow_window_count_ == kMinSlowWindowCount) {
    spdlog::warn("event=leader_starved cpu_fraction={:.2f} write_p99_ms={:.0f}", loop_cpu_fraction,
                 load.write_p99_ms());
  }
  for (const auto& [id, member] : replicas.members()) {
    if (id == kControllerGroup) continue;
    if (slow_window_count_ >= kMinSlowWindowCount) {
      member->group->AvoidLeadership(kHandoverDuration);
    } else if (!member->group->IsLeader()) {
      member->group->AvoidLeadership(kDeclineDuration);  // It would be no better a leader.
    }
  }
}

}  // namespace ridgeway
