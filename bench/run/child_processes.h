#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

// Forked processes that each return a string. They are killed when this object is destroyed or the
// parent dies. The parent must have no other thread when it starts one.
class ChildProcesses {
 public:
  ChildProcesses() = default;
  ChildProcesses(const ChildProcesses&) = delete;
  ChildProcesses& operator=(const ChildProcesses&) = delete;
  ~ChildProcesses();

  Status Start(const std::function<Result<std::string>()>& run);

  // Does not block. Returns true once all have returned, and the error of one that failed.
  Result<bool> Poll();

  // Complete once Poll has returned true. In the order of exit.
  const std::vector<std::string>& outputs() const { return outputs_; }

 private:
  struct Child {
    pid_t pid = 0;  // 0 after it has exited.
    Descriptor output;
  };

  Status CollectOutput(const Child& child, int wait_status);

  std::vector<Child> children_;
  std::vector<std::string> outputs_;
};

}  // namespace ridgeway::bench
