#include "base/priority_mutex.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <ctime>

#include "base/check.h"

namespace ridgeway {

// The kernel hands an inheriting mutex directly to a waiter, even a preempted one. Without a
// real-time policy nothing would then make that waiter run.
PriorityMutex::PriorityMutex() {
  const int policy = sched_getscheduler(getpid()) & ~SCHED_RESET_ON_FORK;
  if (policy != SCHED_FIFO && policy != SCHED_RR) return;
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  // This fails if the kernel or a sandbox lacks priority inheritance.
  if (pthread_mutex_init(&mutex_, &attributes) != 0) pthread_mutex_init(&mutex_, nullptr);
  pthread_mutexattr_destroy(&attributes);
}

void PriorityMutex::lock() { RIDGEWAY_CHECK(pthread_mutex_lock(&mutex_) == 0); }
void PriorityMutex::unlock() { RIDGEWAY_CHECK(pthread_mutex_unlock(&mutex_) == 0); }

// The count and the sequence are read under the mutex, so the notification of any later change
// finds a waiter, and either wakes it or has changed the futex word before it blocks.
bool NonblockingCondition::Wait(std::unique_lock<PriorityMutex>& lock, Duration timeout) {
  ++waiter_count_;
  const uint32_t sequence = sequence_;
  lock.unlock();
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const bool has_timed_out = syscall(SYS_futex, &sequence_, FUTEX_WAIT_PRIVATE, sequence,
                                     timeout == Duration::max() ? nullptr : &limit) != 0 &&
                             errno == ETIMEDOUT;
  --waiter_count_;
  lock.lock();
  return !has_timed_out;
}

void NonblockingCondition::NotifyAll() {
  if (waiter_count_ == 0) return;
  ++sequence_;
  syscall(SYS_futex, &sequence_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace ridgeway
