#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway {

// Starts the program `arguments[0]` in a session of its own, with default signal handling. It
// inherits no descriptor: it reads /dev/null and appends its output to `log_path`.
Result<pid_t> SpawnDetachedProcess(const std::vector<std::string>& arguments,
                                   const std::filesystem::path& log_path);

// Reaps the child `pid`. Fails, with the cause, unless its exit status is 0.
Status WaitForChild(pid_t pid);

// Empty if the process does not exist or is exiting.
std::vector<std::string> ReadProcessArguments(pid_t pid);

// True once the process has released its sockets and locks, even if nobody has reaped it.
bool HasProcessExited(pid_t pid);

}  // namespace ridgeway
