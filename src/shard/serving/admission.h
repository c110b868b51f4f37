#pragma once

#include <algorithm>
#include <string_view>

#include "protocol/frame.h"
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

  // For a frame with one lookup or write, a refusal costs almost as much as the answer, and the
  // retry costs the same again. So only costly frames are refused, and only a sample of the late
  // ones, which is enough to shrink their clients' windows. The kernel drops any other excess.
  bool ShouldShed(std::string_view frame, Duration delay) {
    const auto operation = static_cast<Operation>(frame[0]);
    const bool is_costly = frame.size() >= kMinCostlyFrameBytes ||
                           (operation != Operation::kLookup && !IsWrite(operation));
    return is_costly && standing_delay_ > kTargetDelay && delay > 2 * kTargetDelay &&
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
  static constexpr size_t kMinCostlyFrameBytes = 1024;  // About eight requests.

  EventLoop& loop_;
  TimePoint interval_end_;
  Duration min_delay_{};
  Duration standing_delay_{};
};

}  // namespace ridgeway
