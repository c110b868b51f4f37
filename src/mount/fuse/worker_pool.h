#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/task.h"

namespace ridgeway::mount {

// Starts a thread whenever a task finds none idle, up to a limit. One thread submits the tasks.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // Waits for all tasks.
  ~WorkerPool();

  void Submit(Task task);

 private:
  void RunTasks();

  const size_t max_thread_count_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Task> tasks_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace ridgeway::mount
