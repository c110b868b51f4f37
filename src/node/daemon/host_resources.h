#pragma once

#include <cstdint>

#include "node/node_options.h"

namespace ridgeway {

// The smaller of the host's memory and the limits of this process's cgroup and its ancestors.
uint64_t GetAvailableMemoryBytes();

ProcessUsage MeasureProcessUsage();

// Raises the soft limit on open files to the hard limit.
void RaiseFileLimit();

}  // namespace ridgeway
