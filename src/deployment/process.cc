#include "deployment/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "admin/errors.h"
#include "admin/wait.h"
#include "deployment/text_file.h"

namespace ridgeway {

Result<pid_t> SpawnDetachedProcess(const std::vector<std::string>& arguments,
                                   const std::filesystem::path& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0640);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return MakeFileError("run", arguments[0], error);
  // posix_spawn returns before /proc shows the new arguments.
  WaitUntil([&] { return ReadProcessArguments(pid) == arguments || HasProcessExited(pid); }, 5s);
  return pid;
}

Status WaitForChild(pid_t pid) {
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) < 0) {
    return Status(ErrorCode::kIoError, fmt::format("cannot be waited for: {}", strerror(errno)));
  }
  if (WIFSIGNALED(wait_status)) {
    return Status(ErrorCode::kIoError, fmt::format("ended by signal {}", WTERMSIG(wait_status)));
  }
  if (WEXITSTATUS(wait_status) == 0) return Status();
  return Status(ErrorCode::kIoError,
                fmt::format("exited with status {}", WEXITSTATUS(wait_status)));
}

std::vector<std::string> ReadProcessArguments(pid_t pid) {
  return absl::StrSplit(ReadFileTail(fmt::format("/proc/{}/cmdline", pid)), '\0',
                        absl::SkipEmpty());
}

bool HasProcessExited(pid_t pid) {
  const std::string status = ReadFileTail(fmt::format("/proc/{}/status", pid));
  // The main thread is a zombie as soon as it has exited, while other threads may hold the files.
  return status.empty() || status.find("\nState:\tX") != std::string::npos ||
         (status.find("\nState:\tZ") != std::string::npos &&
          (status.find("\nThreads:\t1\n") != std::string::npos ||
           status.find("\nThreads:\t0\n") != std::string::npos));
}

}  // namespace ridgeway
