#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "simulation/environment/disk.h"
#include "simulation/environment/scheduler.h"

namespace ridgeway::simulation {

class ThreadModel;

// The event loop of one process. Handlers take no virtual time, but the CPU time that handlers and
// slices are charged delays the next slice. Background work runs in one step, at the end of its
// latency.
class SimulatedLoop final : public EventLoop {
 public:
  // The machine owns `disk` and `wall_clock_offset`.
  SimulatedLoop(Scheduler& scheduler, Disk& disk, const Duration& wall_clock_offset);
  ~SimulatedLoop() override;

  TimePoint Now() const override { return scheduler_.Now(); }
  int64_t GetWallTimeNs() const override;
  uint64_t GenerateRandom() override { return scheduler_.GetRandom().Generate(); }
  TimerId StartTimer(Duration delay, Task task) override;
  void CancelTimer(TimerId timer) override { scheduler_.Cancel(timer); }
  void Defer(Task task) override;
  void Yield(Task task) override;
  JobScheduler& GetScheduler() override { return job_scheduler_; }
  bool HasSliceTimeLeft() override;
  Duration GetBusyTime() const override;
  void RunInBackground(BackgroundExecutor executor, Task work, Task done) override;

  // Unless it was set or the threads are modelled, it alternates every 500 ms, in a random phase
  // for each loop. So each run covers both modes, the changes between them, and mixed modes.
  Duration GetBatchingInterval() const override;
  void SetBatchingInterval(Duration interval) { batching_interval_ = interval; }

  // From now on, the loop batches and uses an I/O thread as a node with `thread_count` does.
  void ModelThreads(size_t thread_count);
  void CountArrival(uint64_t sender);

  // Runs `task` now, or after the pause, or never if the loop has stopped.
  template <typename Callback>
  void Dispatch(Callback task) {
    if (events_.is_paused) {
      StartTimer(Duration::zero(), std::move(task));
    } else if (!is_stopped_) {
      task();
    }
  }

  void ChargeCpuTime(Duration cpu_time) {
    slice_cpu_time_ += cpu_time;
    total_cpu_time_ += cpu_time;
    busy_until_ = std::max(busy_until_, Now()) + cpu_time;
  }
  // For a client's datagram. Returns the delay until the I/O thread has done its part, if any.
  Duration ChargeDatagramTime(Duration cpu_time);
  Duration total_cpu_time() const { return total_cpu_time_; }  // Without the I/O thread's.

  void SetEventListener(Task listener) { events_.listener = std::move(listener); }

  void Pause() { events_.is_paused = true; }
  void Resume() { scheduler_.ResumeGroup(events_); }
  bool IsPaused() const { return events_.is_paused; }
  bool IsStopped() const { return is_stopped_; }

  // Runs the disk work that is in progress up to a random crash point (see Disk::SetCrashPoint).
  void InterruptDiskWork();

  // Destroys all pending tasks. Later ones are destroyed on submission.
  void Stop();

 private:
  struct BackgroundJob {
    Task work;
    Task done;
  };
  std::deque<BackgroundJob>& GetJobs(BackgroundExecutor executor) {
    return jobs_.at(static_cast<size_t>(executor));
  }
  void RunDeferredTasks();
  void ScheduleSlice(bool was_idle);
  void RunSlice();
  void StartJob(BackgroundExecutor executor);
  void FinishJob(BackgroundExecutor executor);

  Scheduler& scheduler_;
  Disk& disk_;
  const Duration& wall_clock_offset_;
  Scheduler::EventGroup events_;
  bool is_stopped_ = false;
  std::deque<Task> deferred_tasks_;
  bool is_deferral_scheduled_ = false;
  std::array<std::deque<BackgroundJob>, kOrderingExecutorCount> jobs_;
  JobScheduler job_scheduler_{[this] { ScheduleSlice(/*was_idle=*/true); }};
  bool is_slice_scheduled_ = false;
  Duration slice_cpu_time_{};
  Duration total_cpu_time_{};
  TimePoint busy_until_;
  const Duration batching_phase_ = scheduler_.GetRandom().GenerateDuration(0s, 1s);
  std::optional<Duration> batching_interval_;
  std::unique_ptr<ThreadModel> threads_;
};

}  // namespace ridgeway::simulation
