#pragma once

#include <chrono>
#include <optional>

namespace ridgeway {

// Sets after how long jemalloc returns freed memory to the kernel; without `decay_time`, never.
// Returns false in a program without jemalloc.
bool SetAllocatorDecayTime(std::optional<std::chrono::milliseconds> decay_time);

// Restores the decay time of the program's malloc_conf.
void ResetAllocatorDecayTime();

}  // namespace ridgeway
