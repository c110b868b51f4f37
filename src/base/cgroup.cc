#include "base/cgroup.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace ridgeway {
namespace {

using std::filesystem::path;

// Returns 0 for no limit: a missing file, "max" or -1.
uint64_t ReadLimit(const path& file_path) {
  int64_t value = 0;
  return std::ifstream(file_path) >> value && value > 0 ? value : 0;
}

// Returns the directories from the root of `hierarchy` down to `cgroup`. A container may have
// mounted only a subtree, so this uses the longest suffix of `cgroup` that exists.
std::vector<path> ListAncestors(const path& hierarchy, const path& cgroup) {
  for (auto first = cgroup.begin(); first != cgroup.end(); ++first) {
    std::vector<path> directories = {hierarchy};
    for (auto name = first; name != cgroup.end(); ++name) {
      directories.push_back(directories.back() / *name);
    }
    if (std::error_code error; is_directory(directories.back(), error)) return directories;
  }
  return {hierarchy};
}

void ApplyCpuQuota(uint64_t quota_us, uint64_t period_us, CgroupLimits& limits) {
  if (quota_us == 0 || period_us == 0) return;
  limits.core_count = std::clamp<uint64_t>(quota_us / period_us, 1, limits.core_count);
}

void ApplyDirectory(const path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (const uint64_t limit_bytes = ReadLimit(directory / name)) {
      limits.memory_bytes = std::min(limits.memory_bytes, limit_bytes);
    }
  }
  ApplyCpuQuota(ReadLimit(directory / "cpu.cfs_quota_us"),
                ReadLimit(directory / "cpu.cfs_period_us"), limits);
  uint64_t quota_us = 0;
  uint64_t period_us = 0;
  std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  ApplyCpuQuota(quota_us, period_us, limits);
}

}  // namespace

CgroupLimits ReadCgroupLimits(const path& membership_path, const path& mount_directory) {
  CgroupLimits limits;
  std::ifstream file(membership_path);
  // A version 1 hierarchy is mounted under the name of its `controllers`. Version 2 has none.
  for (std::string hierarchy_id, controllers, cgroup; std::getline(file, hierarchy_id, ':') &&
                                                      std::getline(file, controllers, ':') &&
                                                      std::getline(file, cgroup);) {
    for (const path& directory :
         ListAncestors(mount_directory / controllers, path(cgroup).relative_path())) {
      ApplyDirectory(directory, limits);
    }
  }
  return limits;
}

}  // namespace ridgeway
