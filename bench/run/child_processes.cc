#include "bench/run/child_processes.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/errors.h"
#include "bench/run/files.h"

namespace ridgeway::bench {
namespace {

// An exit status of this plus an ErrorCode means that the output is the error's message.
constexpr int kErrorExitStatusBase = 64;

std::string GetDescriptorPath(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

[[noreturn]] void RunChild(const std::function<Result<std::string>()>& run, pid_t parent_pid,
                           int output_descriptor) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(EXIT_FAILURE);
  const Result<std::string> output = run();
  if (!WriteFile(GetDescriptorPath(output_descriptor),
                 output.ok() ? *output : output.status().message())
           .ok()) {
    _exit(EXIT_FAILURE);
  }
  _exit(output.ok() ? 0 : kErrorExitStatusBase + static_cast<int>(output.code()));
}

}  // namespace

ChildProcesses::~ChildProcesses() {
  for (const Child& child : children_) {
    if (child.pid <= 0) continue;
    kill(child.pid, SIGKILL);
    waitpid(child.pid, nullptr, 0);
  }
}

Status ChildProcesses::Start(const std::function<Result<std::string>()>& run) {
  const int descriptor = memfd_create("ridgeway-bench-output", MFD_CLOEXEC);
  if (descriptor < 0) return MakeSystemError("create a memory file");
  Child& child = children_.emplace_back(Child{.output = Descriptor(descriptor)});
  const pid_t parent_pid = getpid();
  child.pid = fork();
  if (child.pid < 0) return MakeSystemError("fork");
  if (child.pid == 0) RunChild(run, parent_pid, descriptor);
  return Status();
}

Result<bool> ChildProcesses::Poll() {
  for (Child& child : children_) {
    int wait_status = 0;
    if (child.pid <= 0 || waitpid(child.pid, &wait_status, WNOHANG) != child.pid) continue;
    child.pid = 0;
    RIDGEWAY_RETURN_IF_ERROR(CollectOutput(child, wait_status));
  }
  return outputs_.size() == children_.size();
}

Status ChildProcesses::CollectOutput(const Child& child, int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    return Status(ErrorCode::kIoError, fmt::format("a generator process ended with the signal {}",
                                                   strsignal(WTERMSIG(wait_status))));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(output, ReadFile(GetDescriptorPath(child.output.get())));
  const int exit_status = WEXITSTATUS(wait_status);
  if (exit_status > kErrorExitStatusBase) {
    return Status(static_cast<ErrorCode>(exit_status - kErrorExitStatusBase), output);
  }
  if (exit_status != 0) {
    return Status(ErrorCode::kIoError,
                  fmt::format("a generator process exited with status {}", exit_status));
  }
  outputs_.push_back(std::move(output));
  return Status();
}

}  // namespace ridgeway::bench
