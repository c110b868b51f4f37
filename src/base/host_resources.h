#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

// What the host offers a process, and what it uses. For the programs: protocol code must not call
// these, because the simulator could not repeat their results.
namespace ridgeway {

// The number of cores that the calling thread may run on.
uint32_t CountCores();

// The smaller of CountCores() and the CPU quotas of this process's cgroup and its ancestors.
uint32_t CountCoresWithinQuota();

// Identifies the running kernel, which the containers of a machine share. Empty if it is unknown.
std::string ReadBootId();

// The smaller of the host's memory and the limits of this process's cgroup and its ancestors.
uint64_t GetAvailableMemoryBytes();

// Raises the soft limit on open files to the hard limit, and returns the limit that then applies.
uint64_t RaiseFileLimit();

// Each returns nothing if the process does not exist. The CPU time is user and system time.
std::optional<Duration> ReadCpuTime(pid_t pid);
std::optional<uint64_t> ReadResidentBytes(pid_t pid);
// The bytes that the process has sent to block devices. Needs the process's user, or root.
std::optional<uint64_t> ReadDiskWriteBytes(pid_t pid);

// The user and system time of the calling thread.
Duration GetThreadCpuTime();

struct ThreadTimes {
  Duration cpu_time{};
  Duration core_wait_time{};  // In which the thread was runnable, but had no core.
};

// Of the calling thread. Both are 0 if the kernel has no scheduler statistics.
ThreadTimes ReadThreadTimes();

// The time for which the hypervisor has withheld a core since the boot, summed over all cores.
Duration ReadStealTime();

}  // namespace ridgeway
