#include "base/host_resources.h"

#include <fmt/format.h>
#include <sched.h>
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

uint32_t CountCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

uint64_t RaiseFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

std::optional<Duration> ReadCpuTime(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::optional<uint64_t> ReadResidentBytes(pid_t pid) {
  // /proc/self is right even if /proc belongs to another PID namespace.
  std::ifstream file(pid == getpid() ? "/proc/self/statm" : fmt::format("/proc/{}/statm", pid));
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  if (!(file >> total_page_count >> resident_page_count)) return std::nullopt;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

std::optional<uint64_t> ReadDiskWriteBytes(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/io", pid));
  uint64_t value = 0;
  for (std::string key; file >> key >> value;) {
    if (key == "write_bytes:") return value;
  }
  return std::nullopt;
}

Duration ReadStealTime() {
  constexpr int kStealColumn = 8;  // Of the first line. See proc_stat(5).
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  int64_t tick_count = 0;
  for (int column = 1; column <= kStealColumn; ++column) file >> tick_count;
  return tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

}  // namespace ridgeway
