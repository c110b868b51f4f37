#pragma once

#include <memory>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/file_system.h"
#include "storage/file_check.h"
#include "storage/shared_log.h"

namespace ridgeway {

// Runs a list of file checks, one step at a time. Destruction cancels it.
class ScrubPass {
 public:
  // The pauses between the steps total at most `max_duration`, unless the commits of `log` need the
  // disk. `done` never runs inside the constructor, and may destroy the pass.
  ScrubPass(EventLoop& loop, FileSystem& file_system, const SharedLog& log,
            std::vector<FileCheck> checks, Duration max_duration, Task done);

  uint64_t GetStepCount() const { return finished_step_count_; }

 private:
  void ScheduleStep(Duration min_delay);
  void RunStep();
  void FinishStep(const Result<bool>& has_more);

  EventLoop& loop_;
  FileSystem& file_system_;
  const SharedLog& log_;
  std::vector<std::shared_ptr<FileCheck>> checks_;  // The last one is running.
  Duration step_interval_{};
  uint64_t finished_step_count_ = 0;
  Task done_;
  Timer timer_{loop_};
  CallbackGuard guard_;
};

}  // namespace ridgeway
