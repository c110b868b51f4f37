#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

// A leaky bucket of the time in which a resource has failed. It grows if over a fifth of the
// samples fail, and falls from its maximum to kSuspectLevel in 3 s without a failure.
class FaultScore {
 public:
  static constexpr Duration kSuspectLevel = 250ms;
  static constexpr Duration kFaultLevel = 600ms;

  void AddSample(bool has_failed, Duration duration) {
    level_ = std::clamp<Duration>(level_ + (has_failed ? duration : -duration / 4), 0ns, 1s);
  }

  Duration GetLevel() const { return level_; }

 private:
  Duration level_{};
};

}  // namespace ridgeway
