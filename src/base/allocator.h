#pragma once

#include <chrono>
#include <optional>

namespace ridgeway {

// Sets after how long jemalloc returns freed memory to the kernel; without `decay_time`, never.
// Returns false in a program without jemalloc.
bool SetAllocatorDecayTime(std::optional<std::chrono::milliseconds> decay_time);

// Restores the decay time of the program's malloc_conf.
void ResetAllocatorDecayTime();

// Gives the calling thread an arena of jemalloc that no other thread allocates from, so that it
// does not wait for the locks of a preempted thread. Does nothing in a program without jemalloc.
void UseExclusiveAllocatorArena();

// Restarts jemalloc's background threads, which then have the scheduling policy of the caller. Does
// nothing in a program without them.
void RestartAllocatorThreads();

}  // namespace ridgeway
