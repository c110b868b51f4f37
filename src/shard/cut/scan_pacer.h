#pragma once

#include "runtime/event_loop.h"

namespace ridgeway {

// Computes the pauses between the steps of a scan on another thread. The steps share caches, memory
// bandwidth and perhaps a core with the event loop, so the pauses grow with its load.
class ScanPacer {
 public:
  explicit ScanPacer(EventLoop& loop) : loop_(loop) {}

  // Called after each step. Returns the time until the next one may start, which is 0 while the
  // credit of an idle period lasts. A step adds at most `max_pause`.
  Duration ComputePause(Duration step_duration, Duration max_pause);

 private:
  EventLoop& loop_;
  TimePoint next_start_time_;
  TimePoint sample_time_ = loop_.Now();
  Duration sampled_busy_time_ = loop_.GetBusyTime();
  double loop_utilization_ = 0;
};

}  // namespace ridgeway
