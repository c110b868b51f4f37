#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/event_loop.h"

namespace ridgeway {

class LinuxEventLoop;

// Starts a thread that receives no signals. `name` is a literal of at most 15 characters.
std::thread StartThread(const char* name, Task body);

// The thread of one background lane.
class BackgroundThread {
 public:
  BackgroundThread(LinuxEventLoop& loop, BackgroundLane lane);

  // Waits for the running work, and discards the queued work.
  ~BackgroundThread();

  void Submit(Task work, Task done);

 private:
  struct Job {
    Task work;
    Task done;
  };

  void RunJobs(BackgroundLane lane);

  LinuxEventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ridgeway
