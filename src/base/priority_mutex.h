#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/time.h"

// Synchronization between an event loop and threads of a lower priority. Such a thread can stay
// preempted for tens of milliseconds on a busy host. See journal/design/peak-tail.md.
namespace ridgeway {

// A mutex whose holder inherits the real-time priority of a thread that waits for it. It is
// an ordinary mutex unless the main thread has a real-time policy at its construction.
class PriorityMutex {
 public:
  PriorityMutex();
  PriorityMutex(const PriorityMutex&) = delete;
  PriorityMutex& operator=(const PriorityMutex&) = delete;
  ~PriorityMutex() { pthread_mutex_destroy(&mutex_); }

  // NOLINTBEGIN(readability-identifier-naming): the names of BasicLockable.
  void lock();
  void unlock();
  // NOLINTEND(readability-identifier-naming)

 private:
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
};

// A condition variable whose notification never blocks. That of glibc before 2.41 waits until the
// threads that an earlier notification has woken have run.
class NonblockingCondition {
 public:
  // May return without a notification. Returns false if `timeout` has elapsed.
  bool Wait(std::unique_lock<PriorityMutex>& lock, Duration timeout = Duration::max());

  // Call it after a change that was made under the mutex, which need not be held any more.
  void NotifyAll();

 private:
  std::atomic<uint32_t> sequence_ = 0;  // The futex word.
  std::atomic<uint32_t> waiter_count_ = 0;
};

}  // namespace ridgeway
