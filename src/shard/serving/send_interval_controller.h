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
  Duration GetInterval() const { return IsSuspended(updated_at_) ? Duration::zero() : interval_; }

  TimePoint updated_at() const { return updated_at_; }

  // `delay` is the queue's standing delay.
  void Update(TimePoint now, Duration delay, Duration target_delay) {
    const Duration elapsed = std::min(now - updated_at_, 2 * kMaxInterval);
    if (delay > target_delay) {
      const double excess = ToSeconds(delay - target_delay) / ToSeconds(kDrainTime);
      // An interval that exceeds the age of the overload would outlast a short burst.
      interval_ += std::min(delay - delay_ + FromSeconds(excess * ToSeconds(elapsed)), elapsed);
      congested_at_ = now;
    } else {
      // At the speed of time, the waits of all clients would end together.
      interval_ -= IsSuspended(now) ? 2 * elapsed : elapsed * 3 / 4;
    }
    interval_ = std::clamp(interval_, Duration::zero(), kMaxInterval);
    was_long_ = interval_ >= kMinLongInterval || (was_long_ && interval_ > Duration::zero());
    updated_at_ = now;
    delay_ = delay;
  }

 private:
  static constexpr Duration kDrainTime = 200ms;
  static constexpr Duration kSuspensionDelay = 50ms;
  // Most clients would learn of the suspension of a shorter one before the queue could end it.
  static constexpr Duration kMinLongInterval = 400ms;
  // With the clients' jitter, no call waits for a second, and an overload outlasts its cause by
  // less than two.
  static constexpr Duration kMaxInterval = 750ms;

  // A long interval that shrinks makes the waits of all clients end at about the same time, which
  // builds a second queue. So it is not stated while the queue stays short. What remains of it
  // applies again as soon as the queue returns.
  bool IsSuspended(TimePoint now) const {
    return was_long_ && now - congested_at_ >= kSuspensionDelay;
  }

  TimePoint updated_at_;
  TimePoint congested_at_;
  bool was_long_ = false;  // Since the interval was last zero.
  Duration delay_{};
  Duration interval_{};
};

}  // namespace ridgeway
