#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// Returns the delay before the next attempt of an operation that has failed for `elapsed`: an
// eighth of that time, within [min_delay, max_delay], less a jitter of up to a quarter that
// `random` selects. The attempts thus become exponentially rarer, and the end of an outage is
// detected within an eighth of its duration.
inline Duration GetBackoffDelay(Duration elapsed, Duration min_delay, Duration max_delay,
                                uint64_t random) {
  const Duration delay = std::min(std::max(elapsed / 8, min_delay), max_delay);
  return delay - Duration(random % (delay.count() / 4 + 1));
}

}  // namespace ridgeway
