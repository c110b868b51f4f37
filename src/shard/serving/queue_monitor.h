#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

// Derives the state of a receive queue from the delays of the frames that leave it.
class QueueMonitor {
 public:
  static constexpr Duration kInterval = 12ms;

  // Returns true if an interval has ended, and so the results below have changed.
  bool ObserveDelay(TimePoint now, Duration delay) {
    const bool ends_interval = now >= interval_start_ + kInterval;
    if (ends_interval) StartInterval(now, /*arrival=*/now - delay);
    min_delay_ = std::min(min_delay_, delay);
    return ends_interval;
  }

  // As in CoDel, the minimum delay of the last interval, which a burst does not raise.
  Duration GetStandingDelay(TimePoint now) const {
    return now < interval_start_ + 2 * kInterval ? standing_delay_ : Duration::zero();
  }

  // The frames that arrive for each one that leaves, from the growth of the standing delay.
  double GetOfferedRatio() const { return offered_ratio_; }

 private:
  static constexpr double kMaxOfferedRatio = 4;

  // `arrival` is that of the first frame. After a gap in the arrivals, the queue has been empty.
  void StartInterval(TimePoint now, TimePoint arrival) {
    const Duration elapsed = now - interval_start_;
    const Duration previous_delay = standing_delay_;
    standing_delay_ = arrival < interval_start_ + 2 * kInterval ? min_delay_ : Duration::zero();
    const double served_share =
        1 - ToSeconds(standing_delay_ - previous_delay) / ToSeconds(elapsed);
    offered_ratio_ = 1 / std::clamp(served_share, 1 / kMaxOfferedRatio, 1.0);
    min_delay_ = Duration::max();
    interval_start_ = now;
  }

  TimePoint interval_start_;
  Duration min_delay_{};
  Duration standing_delay_{};
  double offered_ratio_ = 1;
};

}  // namespace ridgeway
