#pragma once

#include <ctime>

namespace ridgeway::bench {

// User and system time together.
inline double GetThreadCpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

}  // namespace ridgeway::bench
