#pragma once

#include <algorithm>
#include <utility>

#include "runtime/event_loop.h"

namespace ridgeway {

// Detects a standing queue as CoDel does: by the minimum queue delay of an interval, which a burst
// does not raise.
class Admission {
 public:
  explicit Admission(EventLoop& loop) : loop_(loop) {}

  void ObserveDelay(Duration delay) {
    const TimePoint now = loop_.Now();
    if (now >= interval_end_) {
      const bool was_idle = now >= interval_end_ + kInterval;
      standing_delay_ = was_idle ? Duration::zero() : min_delay_;
      min_delay_ = Duration::max();
      interval_end_ = now + kInterval;
    }
    min_delay_ = std::min(min_delay_, delay);
  }

  // Followers should share the reads.
  bool IsBusy() const { return standing_delay_ > kBusyDelay; }

  // A refusal costs as much kernel time as an answer, so only a sample of the late frames is
  // refused. That is enough to shrink the clients' windows.
  bool ShouldShed(Duration delay) {
    return standing_delay_ > kTargetDelay && delay > 2 * kTargetDelay &&
           loop_.DrawRandom() % kShedPeriod == 0;
  }

  uint32_t DrawRetryAfterUs() {
    const Duration delay = std::max<Duration>(standing_delay_, kTargetDelay);
    return static_cast<uint32_t>((delay + loop_.DrawDuration(2 * delay)) / 1us);
  }

 private:
  static constexpr Duration kInterval = 25ms;
  static constexpr Duration kBusyDelay = 500us;
  static constexpr Duration kTargetDelay = 5ms;
  static constexpr uint64_t kShedPeriod = 8;

  EventLoop& loop_;
  TimePoint interval_end_;
  Duration min_delay_{};
  Duration standing_delay_{};
};

}  // namespace ridgeway
