#include "bench/workloads/resume_guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

namespace ridgeway::bench {

ResumeGuard::~ResumeGuard() {
  pipe_ = Descriptor();
  if (helper_pid_ > 0) waitpid(helper_pid_, nullptr, 0);
}

Status ResumeGuard::Start(const std::vector<pid_t>& pids) {
  return StartHelper(fmt::format("kill -CONT {}", fmt::join(pids, " ")), "sh");
}

Status ResumeGuard::StartForFileSystem(const std::string& mount_path) {
  return StartHelper(R"(/usr/sbin/fsfreeze --unfreeze "$0")", mount_path);
}

// A fork would make the generator's memory copy-on-write just before the measurement.
Status ResumeGuard::StartHelper(std::string_view command, const std::string& argument) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return MakeSystemError("create a pipe");
  const Descriptor input(ends[0]);
  pipe_ = Descriptor(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);  // Ctrl-C must not reach it.
  const std::string script = fmt::format("read line; {}", command);
  const char* arguments[] = {"sh", "-c", script.c_str(), argument.c_str(), nullptr};
  const int error_number = posix_spawn(&helper_pid_, "/bin/sh", &actions, &attributes,
                                       const_cast<char**>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  return error_number == 0 ? Status() : MakeSystemError("start", "/bin/sh");
}

}  // namespace ridgeway::bench
