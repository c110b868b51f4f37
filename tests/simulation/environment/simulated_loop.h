#pragma once

#include <array>
#include <deque>
#include <vector>

#include "runtime/event_loop.h"
#include "simulation/environment/disk.h"
#include "simulation/environment/scheduler.h"

namespace ridgeway::simulation {

// The event loop of one process. Handlers take no virtual time, but each slice of a job delays the
// next slice by what it was charged. Background work runs in one step, at the end of its latency.
class SimulatedLoop final : public EventLoop {
 public:
  // The machine owns `disk` and `wall_clock_offset`.
  SimulatedLoop(Scheduler& scheduler, Disk& disk, const Duration& wall_clock_offset)
      : scheduler_(scheduler), disk_(disk), wall_clock_offset_(wall_clock_offset) {}

  TimePoint Now() const override { return scheduler_.Now(); }
  int64_t GetWallTimeNs() const override;
  uint64_t GenerateRandom() override { return scheduler_.GetRandom().Generate(); }
  TimerId StartTimer(Duration delay, Task task) override;
  void CancelTimer(TimerId timer) override { scheduler_.Cancel(timer); }
  void Defer(Task task) override;
  void Yield(Task task) override;
  JobScheduler& GetScheduler() override { return job_scheduler_; }
  bool HasSliceTimeLeft() override;
  void RunInBackground(BackgroundExecutor executor, Task work, Task done) override;

  // Alternates every 500 ms, so that each run covers both modes and the changes between them.
  Duration GetBatchingInterval() const override {
    return Now().time_since_epoch() / 500ms % 2 == 0 ? 0us : 100us;
  }

  // Runs `task` now, or after the pause, or never if the loop has stopped.
  template <typename Callback>
  void Dispatch(Callback task) {
    if (events_.is_paused) {
      StartTimer(Duration::zero(), std::move(task));
    } else if (!is_stopped_) {
      task();
    }
  }

  // Adds to the cost of the running slice, if there is one.
  void ChargeCpuTime(Duration cpu_time) { slice_cpu_time_ += cpu_time; }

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
  static constexpr size_t kLaneCount = 3;

  std::deque<BackgroundJob>& GetJobs(BackgroundExecutor executor) {
    return jobs_.at(static_cast<size_t>(executor));
  }
  void RunDeferredTasks();
  void ScheduleSlice();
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
  std::array<std::deque<BackgroundJob>, kLaneCount> jobs_;
  JobScheduler job_scheduler_{[this] { ScheduleSlice(); }};
  bool is_slice_scheduled_ = false;
  Duration slice_cpu_time_{};
  TimePoint slice_end_time_;
};

}  // namespace ridgeway::simulation
