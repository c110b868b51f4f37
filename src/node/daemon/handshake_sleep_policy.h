#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace ridgeway {

// For LinuxEventLoop::SetRealTimeSleepPolicy. A busy real-time loop leaves as little as 1% of its
// core to the handshake threads. Its sleep therefore grows for as long as they use the time, and
// returns to the minimum when they are idle.
class HandshakeSleepPolicy {
 public:
  // `cpu_time` is the total of the handshake threads.
  Duration TakeSleepTime(Duration cpu_time) {
    return std::min(kGrowthFactor * (cpu_time - std::exchange(cpu_time_, cpu_time)), kMaxSleep);
  }

 private:
  // The sleep grows even if several other threads compete for the time.
  static constexpr int kGrowthFactor = 8;
  static constexpr Duration kMaxSleep = 1ms;

  Duration cpu_time_{};
};

}  // namespace ridgeway
