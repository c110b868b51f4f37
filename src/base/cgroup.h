#pragma once

#include <cstdint>
#include <filesystem>

namespace ridgeway {

struct CgroupLimits {
  uint64_t memory_bytes = UINT64_MAX;
  uint32_t core_count = UINT32_MAX;  // The CPU quota, rounded down, and at least 1.
};

// Returns the lowest limits of a process's cgroups and their ancestors, in version 1 or 2.
// `membership_path` has the format of /proc/PID/cgroup.
CgroupLimits ReadCgroupLimits(const std::filesystem::path& membership_path = "/proc/self/cgroup",
                              const std::filesystem::path& mount_directory = "/sys/fs/cgroup");

}  // namespace ridgeway
