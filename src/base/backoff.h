#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// Returns the delay before the next attempt of an operation that has failed for `elapsed`: that
// time over `divisor`, within [min_delay, max_delay], less a jitter of up to a quarter that
// `random` selects. The attempts thus become exponentially rarer: with a `divisor` of 1, the delay
// doubles.
inline Duration GetBackoffDelay(Duration elapsed, Duration min_delay, Duration max_delay,
                                uint64_t random, int divisor = 8) {
  const Duration delay = std::min(std::max(elapsed / divisor, min_delay), max_delay);
  return delay - Duration(random % (delay.count() / 4 + 1));
}

}  // namespace ridgeway
