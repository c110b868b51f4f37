#pragma once

#include <sys/types.h>

#include <vector>

#include "base/descriptor.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

// Sends SIGCONT to a set of processes when this object is destroyed or its process ends, even by
// SIGKILL. A helper process does it, once a pipe from this process is closed.
class ResumeGuard {
 public:
  ResumeGuard() = default;
  ResumeGuard(const ResumeGuard&) = delete;
  ResumeGuard& operator=(const ResumeGuard&) = delete;
  ~ResumeGuard();

  // Call at most once.
  Status Start(const std::vector<pid_t>& pids);

 private:
  Descriptor pipe_;
  pid_t helper_pid_ = 0;
};

}  // namespace ridgeway::bench
