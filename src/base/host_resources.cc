#include "base/host_resources.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <string>

#include "base/cgroup.h"

namespace ridgeway {

uint64_t GetAvailableMemoryBytes() {
  const uint64_t host_bytes =
      static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(host_bytes, ReadCgroupLimits().memory_bytes);
}

uint32_t CountCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

uint32_t CountCoresWithinQuota() { return std::min(CountCores(), ReadCgroupLimits().core_count); }

std::string ReadBootId() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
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

ThreadTimes ReadThreadTimes() {
  int64_t cpu_time_ns = 0;
  int64_t core_wait_time_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> cpu_time_ns >> core_wait_time_ns;
  return {cpu_time_ns * 1ns, core_wait_time_ns * 1ns};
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

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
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
