#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <utility>

#include "base/time.h"
#include "runtime/job_scheduler.h"
#include "runtime/task.h"

namespace ridgeway {

// Work in one executor runs in submission order. An executor never waits for another.
enum class BackgroundExecutor : uint8_t {
  kLog,   // Log writes and syncs: latency-critical.
  kBulk,  // Snapshot files and other long work, at low CPU priority.
  kScan,  // Walks of pinned trees for migration and sizing.
  kPlan,  // Work on a copy of the cluster map: the balancer's rounds, and `top`.
  // The executor kBulk, at a higher CPU priority: work on which a replica waits to catch up.
  kRecovery,
};

// The executors that GetOrderingExecutor returns have the values below this count.
inline constexpr auto kOrderingExecutorCount = static_cast<size_t>(BackgroundExecutor::kRecovery);

// Returns the executor whose order the work of `executor` follows.
constexpr BackgroundExecutor GetOrderingExecutor(BackgroundExecutor executor) {
  return executor == BackgroundExecutor::kRecovery ? BackgroundExecutor::kBulk : executor;
}

// The clock, the randomness and the scheduler of one single-threaded process. Protocol code uses no
// other source of time, randomness or concurrency, so one seed reproduces a simulated run.
//
// One iteration polls the network, and runs the handlers, the due timers and the yielded tasks.
// Then it runs slices of the ready jobs, for longer than that. After the first part, and after
// each slice, it runs the deferred tasks and flushes all queued network output.
class EventLoop {
 public:
  using TimerId = uint64_t;  // Never 0.

  virtual ~EventLoop() = default;

  // Monotonic time. May be cached from the start of the running handler.
  virtual TimePoint Now() const = 0;

  // Nanoseconds since the Unix epoch. May jump in either direction.
  virtual int64_t GetWallTimeNs() const = 0;

  // Uniform and, outside the simulator, seeded by the operating system. Not for keys.
  virtual uint64_t GenerateRandom() = 0;

  virtual TimerId StartTimer(Duration delay, Task task) = 0;

  // Does nothing if `timer` has already run.
  virtual void CancelTimer(TimerId timer) = 0;

  // Runs `task` later in this iteration, before the output is flushed.
  virtual void Defer(Task task) = 0;

  // Runs `task` in the next iteration, which does not sleep.
  virtual void Yield(Task task) = 0;

  // Work whose amount depends on the clients runs as a Job of this scheduler.
  virtual JobScheduler& GetScheduler() = 0;

  // For a job whose steps vary in length: returns true if its slice has time for another step.
  virtual bool HasSliceTimeLeft() = 0;

  // Runs `work` on the thread of `executor`, then `done` on the loop. Both are destroyed on the
  // loop.
  virtual void RunInBackground(BackgroundExecutor executor, Task work, Task done) = 0;

  // Zero on a quiet loop. Under load, the interval at which the loop polls the network; work with a
  // high fixed cost may then wait for a few intervals to form larger batches.
  virtual Duration GetBatchingInterval() const = 0;

  // The total length of the tasks and slices so far, without those of WorkClass::kBackground. Only
  // a node's loop measures it.
  virtual Duration GetBusyTime() const = 0;

  // Returns a uniform duration in [0, limit].
  Duration GenerateDuration(Duration limit) {
    return Duration(GenerateRandom() % (limit.count() + 1));
  }
};

// A restartable timer that its destructor cancels.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  bool IsRunning() const { return id_ != 0; }

  // Replaces the pending task, if any.
  void Start(Duration delay, Task task) {
    Cancel();
    task_ = std::move(task);
    const auto run_task = [this] {
      id_ = 0;
      std::exchange(task_, nullptr)();
    };
    id_ = loop_.StartTimer(delay, Task(run_task, task_.type()));
  }

  void Cancel() {
    if (id_ == 0) return;
    loop_.CancelTimer(std::exchange(id_, 0));
    const Task cancelled_task = std::exchange(task_, nullptr);  // It may own this timer.
  }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_ = 0;
  Task task_;
};

// A task that runs once, as a deferred task, however often it was scheduled before that. The
// destructor cancels it. Scheduling allocates nothing.
class DeferredTask {
 public:
  DeferredTask(EventLoop& loop, Task task)
      : loop_(loop), state_(std::make_shared<State>(State{std::move(task)})) {}
  DeferredTask(const DeferredTask&) = delete;
  DeferredTask& operator=(const DeferredTask&) = delete;
  ~DeferredTask() { state_->is_scheduled = false; }

  void Schedule() {
    if (std::exchange(state_->is_scheduled, true)) return;
    auto run_task = [state = state_] {
      if (std::exchange(state->is_scheduled, false)) state->task();
    };
    loop_.Defer(Task(std::move(run_task), state_->task.type()));
  }

 private:
  struct State {
    Task task;
    bool is_scheduled = false;
  };

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

// Makes callbacks safe to run after their owner is gone: a callback from Wrap does nothing once the
// guard is destroyed.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;
  CallbackGuard& operator=(const CallbackGuard&) = delete;

  template <typename Callback>
  auto Wrap(Callback callback) const {
    return [token = std::weak_ptr<char>(token_),
            callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace ridgeway
