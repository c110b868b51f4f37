#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

// Computes Reply::send_interval_us for one queue. A window cannot limit thousands of clients, since
// even one request in flight for each is too many. An interval makes their calls share datagrams.
//
// It is a proportional-integral controller. The growth of the delay shows how far the arrival rate
// exceeds the capacity, and the delay itself how much is still to be drained.
class SendIntervalController {
 public:
  Duration GetInterval() const { return interval_; }

  // `delay` is the queue's standing delay.
  void Update(TimePoint now, Duration delay, Duration target_delay) {
    const Duration elapsed = std::min(now - updated_at_, 2 * kMaxInterval);
    if (delay > target_delay) {
      const double excess = ToSeconds(delay - target_delay) / ToSeconds(kDrainTime);
      // An interval that exceeds the age of the overload would outlast a short burst.
      interval_ += std::min(delay - delay_ + FromSeconds(excess * ToSeconds(elapsed)), elapsed);
    } else {
      // At the speed of time, the waits of all clients would end together.
      interval_ -= elapsed * 3 / 4;
    }
    interval_ = std::clamp(interval_, Duration::zero(), kMaxInterval);
    updated_at_ = now;
    delay_ = delay;
  }

 private:
  static constexpr Duration kDrainTime = 200ms;
  // With the clients' jitter, no call waits for a second, and an overload outlasts its cause by
  // less than two.
  static constexpr Duration kMaxInterval = 750ms;

  TimePoint updated_at_;
  Duration delay_{};
  Duration interval_{};
};

}  // namespace ridgeway
