#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "ridgeway/status.h"
#include "runtime/event_loop.h"

namespace ridgeway {

class SliceMonitor;

// The EventLoop of a real process, on epoll. Only Post and Stop are thread-safe. The loop may move
// between threads while it is not running. It must outlive everything that was created on it, and
// it starts the thread of a background executor on first use.
//
// A forked child must not run an inherited loop or send on its transports. It may leak or destroy
// them, and neither affects the parent. If another thread was using them during the fork, leak.
class LinuxEventLoop : public EventLoop {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;

    // `events` is a mask of EPOLLIN, EPOLLOUT, EPOLLERR and EPOLLHUP.
    virtual void OnReady(uint32_t events) = 0;

    // Runs for all ready watchers before the first OnReady, so that their cache misses overlap.
    virtual void PrefetchState() const {}

    // Runs for all ready watchers after PrefetchState. System calls in a row, and then the handlers
    // in a row, each find their code in the CPU's caches. It must not change a watch.
    virtual void ReadInput(uint32_t /*events*/) {}
  };

  class Flusher {
   public:
    virtual ~Flusher() = default;
    virtual void Flush() = 0;
  };

  static Result<std::unique_ptr<LinuxEventLoop>> Create();

  // Runs iterations until Stop is called. The loop can run again afterwards.
  void Run();

  // Runs iterations until `is_done` returns true, and returns false if `timeout` passes first.
  bool RunUntil(absl::FunctionRef<bool()> is_done, Duration timeout = Duration::max());

  // Runs one iteration, which sleeps for at most `max_wait`, or for the batching interval. A signal
  // handler ends the sleep. Tasks deferred and output queued since the last iteration are run and
  // flushed first, and the iteration then waits for no event.
  virtual void RunOnce(Duration max_wait) = 0;

  // Lets the loop poll at most once per `interval` while CountArrival shows many senders.
  // Packets, timers and posted tasks then wait for up to `interval`. Zero, the default, is off.
  virtual void EnableBatching(Duration interval) = 0;
  // `sender` is any number that differs between most senders.
  virtual void CountArrival(uint64_t sender) = 0;

  // Keeps the core from halting while the loop batches, and lets it poll more often. The
  // calling thread must be pinned to a core of its own, and must be the one that runs the loop.
  virtual void InhibitHalts() = 0;

  // The time between two polls while the loop batches at `batching_interval`.
  virtual Duration GetPollInterval(Duration batching_interval) const = 0;

  // Tells the loop that a watcher left input unread, so the next poll does not wait for a batch.
  virtual void ReportBacklog() = 0;

  // Counts time that another thread spends for the running slice. The slice's job pays for it as
  // for its own, and GetBusyTime follows the busier of the two threads.
  virtual void ChargeOffloadedTime(Duration offloaded_time) = 0;

  // A batching loop calls `work` instead of sleeping until its next poll, for as long as it returns
  // true. A call should take less than the batching interval. Null removes it.
  virtual void SetIdleWork(absl::AnyInvocable<bool()> work) = 0;

  // Makes each call of Now read the clock, for a loop whose tasks may run for any length of time.
  virtual void DisableTimeCache() = 0;

  // Reports each task and slice to `monitor`, which outlives the loop's runs.
  virtual void SetMonitor(SliceMonitor* monitor) = 0;

  // A busy loop on a real-time thread sleeps briefly every few milliseconds; see CoreThrottle.
  // `policy` runs before each such sleep, and returns its minimum length.
  using SleepPolicy = absl::AnyInvocable<Duration(TimePoint now)>;
  virtual void SetRealTimeSleepPolicy(SleepPolicy policy) = 0;

  // When `executor` started the work that it is running, or TimePoint::max().
  virtual TimePoint GetWorkStartTime(BackgroundExecutor executor) const = 0;

  // Makes the current or the next Run return. Thread-safe.
  void Stop();

  // Runs `task` on the loop, in submission order. Thread-safe.
  virtual void Post(Task task) = 0;

  // Runs `handler` on the loop, with the signal number, for each of `signals`. Blocks them in the
  // calling thread, so call it once, before any thread that the runtime does not own is started.
  virtual Status HandleSignals(const std::vector<int>& signals,
                               absl::AnyInvocable<void(int)> handler) = 0;

  // Starts the threads of all executors now, so that no later work fails at a limit on threads.
  virtual void StartBackgroundThreads() = 0;

  // Waits for the running background work and discards the queued work, as the destructor does.
  // Call it before destroying anything that such work uses.
  virtual void StopBackgroundThreads() = 0;

  // True in a forked child of the process that created the loop.
  virtual bool IsInherited() const = 0;

  // Starts or changes the watch of `descriptor`. Call Unwatch before closing the descriptor; the
  // watcher gets no event after that.
  virtual Status Watch(int descriptor, uint32_t events, Watcher* watcher) = 0;
  virtual void Unwatch(int descriptor) = 0;

  // For a descriptor that is watched for EPOLLIN, and gets input only in reply to its output. Call
  // AwaitInput with each output. After IgnoreInput, a batching loop may withhold its events until
  // the next AwaitInput. See DirectPoller.
  virtual void AwaitInput(int descriptor) = 0;
  virtual void IgnoreInput(int descriptor) = 0;

  // Calls `flusher` once, at the end of this iteration.
  virtual void RequestFlush(Flusher* flusher) = 0;
  virtual void CancelFlush(Flusher* flusher) = 0;

 private:
  bool stop_requested_ = false;
};

}  // namespace ridgeway
