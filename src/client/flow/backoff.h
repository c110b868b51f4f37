#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

inline constexpr Duration kMaxCallBackoff = 500ms;

// Bounds how long a client stays idle after the network returns.
inline constexpr Duration kMaxOutageProbeInterval = 800ms;

// The longest wait before the next attempt. It is proportional to `failure_duration`, and so grows
// exponentially with the attempts, but adds at most a quarter to the stall of a failover.
constexpr Duration GetBackoffLimit(Duration failure_duration) {
  return std::clamp<Duration>(failure_duration / 4, 4ms, kMaxCallBackoff);
}

}  // namespace ridgeway
