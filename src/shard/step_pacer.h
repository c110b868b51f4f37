#pragma once

#include "runtime/event_loop.h"

namespace ridgeway {

// Runs the steps of long work, such as a copy, as slices of a job, with a pause before each.
//
// The scheduler alone would give the work all idle time of this node. But a step also costs the
// other replicas, and the disk that they commit to, so the pause limits its share of those.
class StepPacer {
 public:
  enum class Priority : uint8_t {
    kBackground,  // No request waits for the work. It gets a small share of a loaded node.
    kForeground,  // The work holds a lock, or relieves an overload.
  };

  // `step_time` is about the CPU time that one step costs each replica.
  StepPacer(EventLoop& loop, GroupId group, Duration step_time)
      : loop_(loop),
        step_time_(step_time),
        timer_(loop),
        background_job_(loop.GetScheduler(), WorkClass::kBackground, group,
                        [this] { return RunSlice(); }),
        foreground_job_(loop.GetScheduler(), WorkClass::kApply, group,
                        [this] { return RunSlice(); }),
        step_task_(loop, [this] { std::exchange(step_, nullptr)(); }) {}

  bool IsRunning() const { return static_cast<bool>(step_); }

  // Requires that no step is pending. `step` may destroy the pacer.
  void Start(Priority priority, Task step) {
    step_ = std::move(step);
    const bool is_background = priority == Priority::kBackground;
    const bool is_loaded = loop_.GetBatchingInterval() > Duration::zero();
    Job& job = is_background ? background_job_ : foreground_job_;
    timer_.Start(step_time_ * (is_background && is_loaded ? kLongPauseFactor : kShortPauseFactor),
                 [&job] { job.Wake(); });
  }

 private:
  static constexpr int kShortPauseFactor = 2;
  static constexpr int kLongPauseFactor = 10;

  // A job may not be destroyed inside its slice. A deferred task is still charged to it.
  bool RunSlice() {
    step_task_.Schedule();
    return false;
  }

  EventLoop& loop_;
  const Duration step_time_;
  Task step_;
  Timer timer_;
  Job background_job_;
  Job foreground_job_;
  DeferredTask step_task_;
};

}  // namespace ridgeway
