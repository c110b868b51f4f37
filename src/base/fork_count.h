#pragma once

#include <cstdint>

namespace ridgeway {

// Returns a number that is higher in a forked child than it was in the parent. A process id cannot
// detect a fork: a child in a new PID namespace may have its parent's.
uint64_t GetForkCount();

}  // namespace ridgeway
