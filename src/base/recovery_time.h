#pragma once

#include <cstdint>

namespace ridgeway {

// The survivors of a recovery of the controller may not know of an earlier one, so that both start
// from the same counters. Each counter therefore also skips a fixed number for each of the returned
// seconds. The period of 6 days keeps entry ids below 2^53. See docs/recovery.md.
constexpr uint32_t GetSkippedSeconds(uint64_t recovery_time_s) {
  return recovery_time_s % (1 << 19);
}

}  // namespace ridgeway
