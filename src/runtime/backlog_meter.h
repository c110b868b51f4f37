#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace ridgeway {

// Tells bulk work how much of a loop it must leave to requests. The level rises to 1 within 200 ms
// of a backlog, and falls over seconds, since the clients retry what the backlog has delayed.
class BacklogMeter {
 public:
  // `standing_delay` is the least delay of one of the loop's queues in the last `period`.
  void ObserveQueue(TimePoint now, Duration standing_delay, Duration period) {
    if (standing_delay < kMinBacklogDelay) return;
    const Duration backlog_time = std::min(period, now - updated_at_);
    level_ = std::min(GetLevel(now) + ToSeconds(backlog_time) / ToSeconds(kRiseTime), 1.0);
    updated_at_ = now;
  }

  // From 0 to 1.
  double GetLevel(TimePoint now) const {
    return level_ * std::exp(-ToSeconds(now - updated_at_) / ToSeconds(kDecayTime));
  }

 private:
  // A busy node has shorter queues after each stall, and clients retry only after 200 ms.
  static constexpr Duration kMinBacklogDelay = 150ms;
  static constexpr Duration kRiseTime = 200ms;
  static constexpr Duration kDecayTime = 1s;

  double level_ = 0;
  TimePoint updated_at_;
};

}  // namespace ridgeway
