#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/descriptor.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

// Resumes processes, or thaws a file system, when this object is destroyed or its process ends,
// even by SIGKILL. A helper process does it, once a pipe from this process is closed.
class ResumeGuard {
 public:
  ResumeGuard() = default;
  ResumeGuard(const ResumeGuard&) = delete;
  ResumeGuard& operator=(const ResumeGuard&) = delete;
  ~ResumeGuard();

  // Call at most one of these, once.
  Status Start(const std::vector<pid_t>& pids);
  Status StartForFileSystem(const std::string& mount_path);

 private:
  // `command` is shell code, in which `argument` is $0.
  Status StartHelper(std::string_view command, const std::string& argument);

  Descriptor pipe_;
  pid_t helper_pid_ = 0;
};

}  // namespace ridgeway::bench
