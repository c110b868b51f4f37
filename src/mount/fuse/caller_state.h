#pragma once

#include <sys/types.h>

#include "mount/host.h"

namespace ridgeway::mount {

// These return 0 if the thread is unknown.
pid_t GetProcessId(pid_t thread_id);
pid_t GetParentProcessId(pid_t thread_id);

// True if a pending signal will end the thread once its system call returns.
bool HasFatalSignal(pid_t thread_id);

// True if the thread `thread_id` is exiting because of a signal. False if that is unknown, as for a
// thread of another PID namespace.
bool IsKilled(pid_t thread_id);

ThreadActivity GetActivity(pid_t thread_id);

}  // namespace ridgeway::mount
