#pragma once

#include "base/host_resources.h"

namespace ridgeway::bench {

// User and system time together.
inline double GetThreadCpuSeconds() { return ToSeconds(GetThreadCpuTime()); }

}  // namespace ridgeway::bench
