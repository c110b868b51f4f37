#pragma once

#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/loop/slice_monitor.h"

namespace ridgeway {

// For LinuxEventLoop::SetRealTimeSleepPolicy. A real-time loop that a bulk import saturates starves
// the snapshots that free its log. So it sleeps longer while a step of a snapshot is late, unless
// it also serves lookups, whose latency would suffer.
class SnapshotSleepPolicy {
 public:
  SnapshotSleepPolicy(const LinuxEventLoop& loop, const SliceMonitor& monitor)
      : loop_(loop), monitor_(monitor) {}

  Duration operator()(TimePoint now) {
    const TimePoint limit = now - kMaxStepDuration;
    const bool is_late = loop_.GetWorkStartTime(BackgroundExecutor::kBulk) < limit;
    return is_late && monitor_.GetLastLookupTime() < limit ? kLongSleep : Duration::zero();
  }

 private:
  static constexpr Duration kMaxStepDuration = 20ms;
  static constexpr Duration kLongSleep = 1200us;

  const LinuxEventLoop& loop_;
  const SliceMonitor& monitor_;
};

}  // namespace ridgeway
