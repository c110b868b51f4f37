#pragma once

#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace ridgeway {

// A min-heap of deadlines. Most timers are cancelled, so Cancel takes constant time and leaves a
// stale heap entry, which is removed later. Equal deadlines run in the order of their Start.
class TimerQueue {
 public:
  EventLoop::TimerId Start(TimePoint deadline, Task task);
  void Cancel(EventLoop::TimerId timer);

  // Returns TimePoint::max() if there is no timer.
  TimePoint GetNextDeadline();

  // Removes the first timer whose deadline is before `now`, and returns its task, or else null. A
  // timer that is started at `now` or later is never due.
  Task TakeDueTask(TimePoint now);

  // Destroys all tasks. Their destructors may call Cancel.
  void Clear();

 private:
  struct Slot {
    EventLoop::TimerId timer = 0;  // A sequence number above the slot's index. 0 if free.
    Task task;
  };

  struct HeapEntry {
    TimePoint deadline;
    EventLoop::TimerId timer = 0;

    bool operator>(const HeapEntry& other) const {
      return deadline != other.deadline ? deadline > other.deadline : timer > other.timer;
    }
  };

  bool IsPending(EventLoop::TimerId timer) const;
  Task TakeTask(EventLoop::TimerId timer);
  void PopHeap();

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::vector<HeapEntry> heap_;
  uint64_t next_sequence_ = 1;
};

}  // namespace ridgeway
