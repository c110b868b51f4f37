#include "mount/fuse/worker_pool.h"

#include <system_error>

namespace ridgeway::mount {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::Submit(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  const bool has_idle_thread = tasks_.size() <= idle_thread_count_;
  lock.unlock();
  has_work_.notify_one();
  if (has_idle_thread || threads_.size() == max_thread_count_) return;
  try {
    threads_.emplace_back([this] { RunTasks(); });
  } catch (const std::system_error&) {  // At a limit on threads, the existing ones do the work.
    if (threads_.empty()) throw;
  }
}

void WorkerPool::RunTasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    has_work_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (tasks_.empty()) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

}  // namespace ridgeway::mount
