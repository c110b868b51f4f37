#include "node/daemon/host_resources.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

namespace ridgeway {
namespace {

// A missing file, or the value "max", is no limit.
uint64_t ReadLimit(const std::filesystem::path& file_path) {
  uint64_t limit_bytes = 0;
  return std::ifstream(file_path) >> limit_bytes ? limit_bytes : UINT64_MAX;
}

}  // namespace

uint64_t GetAvailableMemoryBytes() {
  uint64_t limit_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  limit_bytes = std::min(limit_bytes, ReadLimit("/sys/fs/cgroup/memory/memory.limit_in_bytes"));
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    if (!line.starts_with("0::")) continue;  // The version 2 hierarchy.
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const auto& component : std::filesystem::path(line.substr(3))) {
      directory /= component.relative_path();
      limit_bytes = std::min(limit_bytes, ReadLimit(directory / "memory.max"));
    }
  }
  return limit_bytes;
}

ProcessUsage MeasureProcessUsage() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  return {.resident_bytes = resident_page_count * sysconf(_SC_PAGESIZE),
          .cpu_time = std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec)};
}

void RaiseFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace ridgeway
