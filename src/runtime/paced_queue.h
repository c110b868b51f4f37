#pragma once

#include <algorithm>
#include <deque>

#include "runtime/event_loop.h"

namespace ridgeway {

// Runs costly tasks in order and at a bounded rate, so that a flood of them cannot take the loop
// from the shards. After an idle time the first few run at once.
class PacedQueue {
 public:
  PacedQueue(EventLoop& loop, Duration interval) : loop_(loop), interval_(interval), timer_(loop) {}

  bool IsFull() const { return tasks_.size() >= kMaxTaskCount; }

  // Requires !IsFull(). May run `task` before it returns. A task must not destroy the queue.
  void Submit(Task task) {
    tasks_.push_back(std::move(task));
    if (!timer_.IsRunning()) RunNextTask();
  }

 private:
  static constexpr size_t kMaxTaskCount = 64;
  static constexpr int kBurstTaskCount = 8;

  void RunNextTask() {
    const TimePoint now = loop_.Now();
    Task task;
    if (now >= next_task_time_) {
      next_task_time_ = std::max(next_task_time_, now - kBurstTaskCount * interval_) + interval_;
      task = std::move(tasks_.front());
      tasks_.pop_front();
    }
    if (!tasks_.empty())
      timer_.Start(std::max(next_task_time_ - now, 0ns), [this] { RunNextTask(); });
    if (task) task();
  }

  EventLoop& loop_;
  const Duration interval_;
  TimePoint next_task_time_ = TimePoint::min();
  std::deque<Task> tasks_;
  Timer timer_;
};

}  // namespace ridgeway
