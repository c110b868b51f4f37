#include "shard/cut/scan_pacer.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr Duration kSampleInterval = 50ms;
// The replies to a backup alone cause about this utilization of the loop.
constexpr double kUnpacedUtilization = 0.1;
// The pauses that a replica saves up, so that a short scan needs none.
constexpr Duration kMaxCredit = 200ms;

// Is 32 times `step_duration` at a utilization of 50%.
Duration ScalePause(Duration step_duration, double loop_utilization) {
  const double excess = std::max(loop_utilization - kUnpacedUtilization, 0.0);
  return std::chrono::duration_cast<Duration>(step_duration * 200 * excess * excess);
}

}  // namespace

Duration ScanPacer::ComputePause(Duration step_duration, Duration max_pause) {
  const TimePoint now = loop_.Now();
  if (now - sample_time_ >= kSampleInterval) {
    const Duration busy_time = loop_.GetBusyTime();
    loop_utilization_ = ToSeconds(busy_time - std::exchange(sampled_busy_time_, busy_time)) /
                        ToSeconds(now - std::exchange(sample_time_, now));
  }
  next_start_time_ = std::max(next_start_time_, now - kMaxCredit) +
                     std::min(ScalePause(step_duration, loop_utilization_), max_pause);
  return std::max<Duration>(next_start_time_ - now, 0ns);
}

}  // namespace ridgeway
