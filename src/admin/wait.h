#pragma once

#include <functional>

#include "base/time.h"

namespace ridgeway {

// Polls `predicate`, at intervals that double up to `max_interval`. Returns false if it is still
// false after `timeout`.
bool WaitUntil(const std::function<bool()>& predicate, Duration timeout,
               Duration max_interval = 50ms);

}  // namespace ridgeway
