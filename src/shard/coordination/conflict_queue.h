#pragma once

#include <list>
#include <optional>
#include <string>

#include "shard/shard_context.h"
#include "shard/state/conflict.h"

namespace ridgeway {

// The leader's commands that wait for a conflict to end, in arrival order.
//
// A command that waits to lock a whole subtree also bars new transactions below it for a bounded
// time, so that a stream of file renames cannot starve a directory rename.
//
// An update of a directory cancels the handovers at or below it, and voids the stamps of their
// quotas. So these pause such updates for a bounded time.
class ConflictQueue {
 public:
  using Callback = absl::AnyInvocable<void(bool timed_out)>;

  explicit ConflictQueue(const ShardContext& context) : context_(context), timer_(context.loop) {}

  // Runs `resume` once `conflict` has ended, after `deadline`, or at once if the queue is full.
  void Wait(Conflict conflict, TimePoint deadline, Callback resume);

  bool IsBlocked(std::string_view path) const;
  void WaitForBarrier(std::string_view path, TimePoint deadline, Callback resume);

  // Pauses the updates of the directory `path` and its ancestors until ResumeUpdates with the same
  // `pause_id`, or for 500 ms.
  void PauseUpdates(std::string_view path, uint64_t pause_id);
  void ResumeUpdates(uint64_t pause_id);
  bool AreUpdatesPaused(std::string_view path) const;

  // Resumes the commands that no longer have to wait: at once, unless the queue is long.
  void OnLocksReleased();

 private:
  struct Waiter {
    std::optional<Conflict> conflict;
    std::string blocked_path;  // If there is no conflict.
    TimePoint deadline;
    Callback resume;
  };

  struct Barrier {
    const Waiter* waiter = nullptr;
    std::string_view path;
    TimePoint end;
  };

  struct UpdatePause {
    uint64_t id = 0;
    std::string path;
    TimePoint end;
  };

  Waiter* Add(Waiter waiter);
  void Poll();
  void SchedulePoll();

  const ShardContext& context_;
  std::list<Waiter> waiters_;
  std::vector<Barrier> barriers_;
  std::vector<UpdatePause> update_pauses_;
  TimePoint next_long_poll_time_;
  Timer timer_;
};

}  // namespace ridgeway
