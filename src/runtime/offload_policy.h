#pragma once

#include <utility>

#include "base/time.h"

namespace ridgeway {

// Decides when a node's I/O thread takes over the clients' datagrams. Each passage between the
// threads adds up to one polling interval to a request, so a lightly loaded loop does that work
// itself. See journal/design/io-thread.md.
class OffloadPolicy {
 public:
  // The interval at which the owner calls ShouldStop.
  static constexpr Duration kStopWindow = 100ms;

  // Counts time spent on receiving and sending datagrams, on either thread.
  void AddIoTime(Duration io_time) { io_time_ += io_time; }

  // For a loop that does its own I/O. Returns true as soon as the current window is over its limit.
  // A loop that does not batch has a few synchronous clients, which any delay would slow down.
  bool ShouldStart(TimePoint now, bool is_batching) {
    const bool should_start = is_batching && io_time_ >= kStartWindow * kStartUtilization;
    if (should_start || now >= window_start_ + kStartWindow) StartWindow(now);
    return should_start;
  }

  bool ShouldStop(TimePoint now) {
    const bool should_stop = io_time_ < (now - window_start_) * kStopUtilization;
    StartWindow(now);
    return should_stop;
  }

 private:
  static constexpr Duration kStartWindow = 10ms;
  static constexpr double kStartUtilization = 0.2;
  static constexpr double kStopUtilization = 0.1;

  void StartWindow(TimePoint now) {
    window_start_ = now;
    io_time_ = {};
  }

  TimePoint window_start_;
  Duration io_time_{};
};

}  // namespace ridgeway
