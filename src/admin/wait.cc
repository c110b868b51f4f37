#include "admin/wait.h"

#include <algorithm>

#include "admin/environment.h"

namespace ridgeway {

bool WaitUntil(const std::function<bool()>& predicate, Duration timeout, Duration max_interval) {
  const TimePoint deadline = GetEnvironment().Now() + timeout;
  for (Duration delay = 1ms; !predicate(); delay = std::min(2 * delay, max_interval)) {
    if (GetEnvironment().Now() >= deadline) return false;
    GetEnvironment().Sleep(delay);
  }
  return true;
}

}  // namespace ridgeway
