#pragma once

#include "ridgeway/status.h"

namespace ridgeway::bench {

// The traffic of one generator process.
class Workload {
 public:
  virtual ~Workload() = default;

  // Before the run: creates what the traffic needs, and fills the schedule.
  virtual Status Prepare() = 0;

  // After every local process has finished the run: verifies the writes.
  virtual void Verify() {}

  // Last: removes the writers' entries.
  virtual void CleanUp() {}
};

}  // namespace ridgeway::bench
