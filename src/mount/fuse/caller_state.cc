#include "mount/fuse/caller_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <string>
#include <vector>

#include "base/descriptor.h"

namespace ridgeway::mount {
namespace {

constexpr size_t kMaxFileBytes = 1 << 14;
constexpr size_t kExitCodeIndex = 52 - 3;  // See proc(5). Field 3 is the first after the name.

std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const Result<std::string> text = ReadFully(file.get(), 0, kMaxFileBytes, path);
  return text.ok() ? *text : "";
}

}  // namespace

bool IsKilled(pid_t thread_id) {
  // A thread releases its memory before it closes its files. `stat` of any other thread must not be
  // read: that waits for an execve, which may be waiting for this mount to close a file.
  const std::string status = ReadThreadFile(thread_id, "status");
  if (status.find("\nThreads:") == std::string::npos ||
      status.find("\nVmSize:") != std::string::npos) {
    return false;
  }
  const std::string stat = ReadThreadFile(thread_id, "stat");
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  int exit_code = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code) &&
         WIFSIGNALED(exit_code);
}

}  // namespace ridgeway::mount
