#include "cli/wait.h"

#include <algorithm>
#include <thread>

namespace ridgeway {

bool WaitUntil(const std::function<bool()>& predicate, Duration timeout, Duration max_interval) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (Duration delay = 1ms; !predicate(); delay = std::min(2 * delay, max_interval)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(delay);
  }
  return true;
}

}  // namespace ridgeway
