#include "mount/fuse/caller_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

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

}  // namespace ridgeway::mount
