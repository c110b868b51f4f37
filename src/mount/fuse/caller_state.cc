#include "mount/fuse/caller_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <string>
#include <vector>

#include "base/descriptor.h"

namespace ridgeway::mount {
namespace {

constexpr size_t kBlockBytes = 1 << 12;
constexpr size_t kExitCodeIndex = 52 - 3;  // See proc(5). Field 3 is the first after the name.

// Returns an empty string after an error. The list of groups makes `status` up to 700 kB long.
std::string ReadProcessFile(pid_t thread_id, std::string_view name) {
  const std::string path = fmt::format("/proc/{}/{}", thread_id, name);
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  while (true) {
    const Result<std::string> block = ReadFully(file.get(), text.size(), kBlockBytes, path);
    if (!block.ok()) return "";
    text += *block;
    if (block->size() < kBlockBytes) return text;
  }
}

// Returns the value of the line `name` of a file `status`, or an empty string.
std::string_view FindStatusField(std::string_view status, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t start = status.find(prefix);
  if (start == std::string_view::npos) return {};
  status.remove_prefix(start + prefix.size());
  return status.substr(0, status.find('\n'));
}

bool HasExitSignal(const std::string& stat) {
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  int exit_code = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code) &&
         WIFSIGNALED(exit_code);
}

pid_t ReadProcessIdField(pid_t thread_id, std::string_view name) {
  const std::string field(FindStatusField(ReadProcessFile(thread_id, "status"), name));
  pid_t process_id = 0;
  return absl::SimpleAtoi(field, &process_id) ? process_id : 0;
}

// The link `cwd` requires the same right as `wchan`, which does not report a refusal.
bool CanReadWaitFunctions(pid_t thread_id) {
  char first_byte = 0;
  return access("/proc/self/wchan", F_OK) == 0 &&
         readlink(fmt::format("/proc/{}/cwd", thread_id).c_str(), &first_byte, 1) == 1;
}

}  // namespace

pid_t GetProcessId(pid_t thread_id) { return ReadProcessIdField(thread_id, "Tgid"); }

pid_t GetParentProcessId(pid_t thread_id) { return ReadProcessIdField(thread_id, "PPid"); }

bool HasFatalSignal(pid_t thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  const auto get_mask = [&](std::string_view name) {
    uint64_t mask = 0;
    return absl::SimpleHexAtoi(std::string(FindStatusField(status, name)), &mask) ? mask : 0;
  };
  uint64_t harmless = get_mask("SigBlk") | get_mask("SigIgn") | get_mask("SigCgt");
  for (const int number :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    harmless |= uint64_t{1} << (number - 1);
  }
  return ((get_mask("SigPnd") | get_mask("ShdPnd")) & ~harmless) != 0;
}

bool IsKilled(pid_t thread_id) {
  // A thread releases its memory before it closes its files. `stat` of any other thread must not be
  // read: that waits for an execve, which may be waiting for this mount to close a file.
  const std::string status = ReadProcessFile(thread_id, "status");
  if (FindStatusField(status, "Threads").empty() || !FindStatusField(status, "VmSize").empty()) {
    return false;
  }
  // This is the process's exit code. That of a thread of io_uring is always 0.
  return HasExitSignal(ReadProcessFile(thread_id, "stat"));
}

// The file `syscall` would be exact, but like `stat` it waits for an execve.
ThreadActivity GetActivity(pid_t thread_id) {
  using enum ThreadActivity::State;
  if (thread_id == 0) return {};
  // The function in which the thread sleeps, or "0" if it is runnable or the mount may not know.
  const std::string function = ReadProcessFile(thread_id, "wchan");
  const std::string status = ReadProcessFile(thread_id, "status");
  if (status.empty()) return {kill(thread_id, 0) != 0 && errno == ESRCH ? kOutsideWrite : kUnknown};
  const std::string_view state = FindStatusField(status, "State");
  if (state.starts_with("\tZ") || function == "kernel_clone") return {kOutsideWrite};
  if (state.starts_with("\tT") || state.starts_with("\tt")) return {kOutsideWrite};
  const bool has_function = function.size() > 1;
  if (!has_function && !state.starts_with("\tR") && !CanReadWaitFunctions(thread_id)) return {};
  // Inside `write`, only a FUSE request or a user's fault handler causes an interruptible sleep.
  static constexpr std::array<std::string_view, 3> kWriteWaits = {"fuse", "request_wait", "fault"};
  if (has_function && state.starts_with("\tS") &&
      std::ranges::none_of(kWriteWaits,
                           [&](auto name) { return function.find(name) != function.npos; }) &&
      ReadProcessFile(thread_id, "wchan") == function) {
    return {kOutsideWrite};
  }
  const std::string times = ReadProcessFile(thread_id, "schedstat");
  int64_t cpu_time_ns = 0;
  if (!absl::SimpleAtoi(times.substr(0, times.find(' ')), &cpu_time_ns)) return {};
  return {kPossiblyInWrite, Duration(cpu_time_ns)};
}

}  // namespace ridgeway::mount
