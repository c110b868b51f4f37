#pragma once

#include <functional>

#include "base/time.h"

namespace ridgeway {

// Polls `predicate`. Returns false if it is still false after `timeout`.
bool WaitUntil(const std::function<bool()>& predicate, Duration timeout);

}  // namespace ridgeway
