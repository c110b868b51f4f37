#pragma once

#include <absl/functional/any_invocable.h>

#include "ridgeway/status.h"
#include "runtime/event_loop.h"

namespace ridgeway::raft {

// Runs long blocking work as a sequence of short steps, so that it shares its executor with other
// work and can be cancelled. Destruction cancels it; a step that is already queued still runs.
class BackgroundSteps {
 public:
  // Runs in the background and owns its data. Returns true while further steps remain.
  using Step = absl::AnyInvocable<Result<bool>()>;
  using Callback = absl::AnyInvocable<void(const Status&)>;

  BackgroundSteps(EventLoop& loop, BackgroundExecutor executor)
      : loop_(loop), executor_(executor) {}

  // Runs `done` on the loop after the last step or the first error. It may destroy this object.
  // `get_delay`, if set, is called on the loop and returns the time to wait before the next step.
  void Run(Step step, Callback done, absl::AnyInvocable<Duration()> get_delay = {});

 private:
  struct Job;

  void QueueStep(const std::shared_ptr<Job>& job);

  EventLoop& loop_;
  const BackgroundExecutor executor_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::raft
