#pragma once

#include <cstddef>

#include "base/time.h"

namespace ridgeway {

// Decides when an event loop polls its sockets at a fixed interval instead of being woken by each
// packet. A wake-up costs more than a request, on both the waking and the woken thread, so batching
// pays as soon as an interval collects a few requests. See journal/batching.md.
class BatchPacer {
 public:
  // Zero, the default, disables batching.
  void SetInterval(Duration interval) { interval_ = interval; }

  void CountArrivals(size_t arrival_count) { arrival_count_ += arrival_count; }

  // Records that the loop has polled its sockets at `now`.
  void RecordPoll(TimePoint now);

  // Zero unless the arrival rate is high enough for batching.
  Duration GetActiveInterval() const { return batching_window_count_ > 0 ? interval_ : Duration(); }

  TimePoint GetNextPollTime() const { return poll_time_ + GetActiveInterval(); }

 private:
  Duration interval_{};
  TimePoint poll_time_;
  TimePoint window_start_;
  TimePoint backoff_end_;
  size_t arrival_count_ = 0;          // In the current window.
  size_t batching_window_count_ = 0;  // Consecutive, including the current one.
};

}  // namespace ridgeway
