#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace ridgeway {

// Decides when a busy real-time loop gives up its core. The kernel never preempts it for another
// thread of its priority, nor for the kernel workers on which every process's disk syncs depend.
// See journal/design/core-sharing.md.
class CoreThrottle {
 public:
  // Returns true if the thread should yield to the others of its priority. A yield costs over 1 us
  // even if there are none, so a thread that was not preempted lately yields once in a period.
  bool IsYieldDue(TimePoint now) const {
    return now - running_since_ >= kYieldInterval &&
           (now < contention_end_time_ || IsPreemptionCountDue(now));
  }

  // If true after a yield, call RecordPreemptionCount.
  bool IsPreemptionCountDue(TimePoint now) const { return now - counted_at_ >= kPeriod; }

  // `preemption_count` includes the yields that let another thread run.
  void RecordPreemptionCount(int64_t preemption_count, TimePoint now) {
    counted_at_ = now;
    if (std::exchange(preemption_count_, preemption_count) != preemption_count) {
      contention_end_time_ = now + kContentionTimeout;
    }
  }

  void OnYielded(TimePoint start, TimePoint end) {
    yielded_time_ += end - start;
    running_since_ = end;
  }

  // Called when the loop has slept for lack of work.
  void OnIdleEnded(TimePoint now) { busy_since_ = running_since_ = now; }

  // Returns for how long the thread should sleep now. Periods follow the host's clock, so
  // threads that share a core sleep at the same time.
  Duration TakeSleepTime(TimePoint now) {
    const int64_t period_index = now.time_since_epoch() / kPeriod;
    if (std::exchange(period_index_, period_index) == period_index) return Duration::zero();
    const bool is_core_shared = std::exchange(yielded_time_, {}) >= kPeriod / 8;
    if (is_core_shared) return kLongSleep;
    return now - busy_since_ >= kPeriod ? kShortSleep : Duration::zero();
  }

 private:
  static constexpr Duration kYieldInterval = 100us;
  static constexpr Duration kContentionTimeout = 100ms;
  static constexpr Duration kPeriod = 4ms;
  static constexpr Duration kShortSleep = 50us;
  // If real-time threads take over 95% of a core for a second, the kernel stops them for up to
  // 50 ms at once. This sleep keeps a shared core below that. A loop with its own core does not
  // take it: losing capacity when saturated would prolong an overload.
  static constexpr Duration kLongSleep = 300us;

  TimePoint busy_since_;
  TimePoint running_since_;
  TimePoint counted_at_;
  TimePoint contention_end_time_;
  int64_t preemption_count_ = 0;
  int64_t period_index_ = 0;
  Duration yielded_time_{};  // In this period.
};

}  // namespace ridgeway
