#pragma once

#include <atomic>
#include <thread>

#include "base/time.h"

namespace ridgeway {

// Keeps the core of a pinned thread from halting during that thread's short waits. A halted virtual
// CPU can resume milliseconds late. A SCHED_IDLE thread spins on the core instead, and yields to
// any other thread. See journal/design/idle-spinning.md.
class HaltInhibitor {
 public:
  static constexpr const char* kThreadName = "ridgeway-idle";

  // The calling thread must be pinned to a core, and must make all other calls.
  HaltInhibitor();
  HaltInhibitor(const HaltInhibitor&) = delete;
  HaltInhibitor& operator=(const HaltInhibitor&) = delete;
  ~HaltInhibitor();

  // Spins from `now` until EndWait, but for at most a millisecond, and not long beyond `timeout`.
  // The kernel lets a starved thread preempt real-time ones for up to 50 ms, and the caller then
  // resumes only when the spinning ends. Call it only under load, and only directly before a wait.
  void BeginWait(TimePoint now, Duration timeout);

  // The spinning thread blocks if it gets the core after this call.
  void EndWait() { spin_end_time_.store(TimePoint(), std::memory_order_relaxed); }

  // The CPU time of all inhibitors of this process, which is no load. Thread-safe.
  static Duration GetTotalCpuTime();

 private:
  enum class State : int { kRunning, kBlocked, kStopping };

  void RunThread();
  void SpinUntilWaitEnds() const;

  std::atomic<TimePoint> spin_end_time_;
  std::atomic<State> state_ = State::kRunning;
  std::thread thread_;
};

}  // namespace ridgeway
