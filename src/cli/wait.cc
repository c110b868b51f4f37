#include "cli/wait.h"

#include <algorithm>
#include <thread>

namespace ridgeway {

bool WaitUntil(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (Duration delay = 1ms; !predicate(); delay = std::min<Duration>(2 * delay, 50ms)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(delay);
  }
  return true;
}

}  // namespace ridgeway
