#pragma once

#include <chrono>

namespace ridgeway {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Monotonic time. Protocol code reads it from EventLoop::Now only.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration FromSeconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

inline double ToMilliseconds(Duration duration) { return ToSeconds(duration) * 1e3; }

}  // namespace ridgeway
