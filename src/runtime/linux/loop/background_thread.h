#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "base/priority_mutex.h"
#include "runtime/event_loop.h"

namespace ridgeway {

class LinuxEventLoop;

// Starts a thread that receives no signals. `name` is a literal of at most 15 characters.
// Unless it `inherits_affinity` from the caller, it may use every core of the process.
std::thread StartThread(const char* name, Task body, bool inherits_affinity = false);

// The thread of one background executor. An unprivileged thread cannot raise its priority again, so
// a second thread takes over the queue while it holds recovery work. Only one job runs at a time.
class BackgroundThread {
 public:
  BackgroundThread(LinuxEventLoop& loop, BackgroundExecutor executor);

  // Waits for the running work, and discards the queued work.
  ~BackgroundThread();

  // Required before the first job with `is_recovery`. Does nothing the second time.
  void StartRecoveryThread();

  void Submit(bool is_recovery, Task work, Task done);

  // TimePoint::max() if no job is running. Any thread may call it.
  TimePoint GetJobStartTime() const { return job_start_time_.load(std::memory_order_relaxed); }

 private:
  struct Job {
    Task work;
    Task done;
    bool is_recovery;
  };

  void RunJobs(BackgroundExecutor executor);

  LinuxEventLoop& loop_;
  PriorityMutex mutex_;
  NonblockingCondition condition_;
  std::deque<Job> jobs_;
  size_t recovery_job_count_ = 0;  // In `jobs_`.
  bool is_job_running_ = false;
  bool is_stopping_ = false;
  std::atomic<TimePoint> job_start_time_ = TimePoint::max();
  std::thread thread_;
  std::thread recovery_thread_;
};

}  // namespace ridgeway
