#pragma once

#include <sys/types.h>

#include <ctime>
#include <optional>

// User and system time together.
namespace ridgeway::bench {

inline std::optional<double> ReadClockSeconds(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

inline double GetThreadCpuSeconds() {
  return ReadClockSeconds(CLOCK_THREAD_CPUTIME_ID).value_or(0);
}

}  // namespace ridgeway::bench
