#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <queue>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "runtime/event_loop.h"
#include "simulation/environment/random.h"

namespace ridgeway::simulation {

// Virtual time and the queue of all future events. Events that are due at the same time run in the
// order of their scheduling.
class Scheduler {
 public:
  using EventId = uint64_t;  // Never 0.

  // The events of one process, which are paused and cancelled together.
  struct EventGroup {
    bool is_paused = false;
    std::vector<EventId> overdue_events;
    Task listener;  // If set, it runs before each event of the group.
  };

  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  TimePoint Now() const { return now_; }
  Random& GetRandom() { return random_; }

  // Without a `group`, the event belongs to the test and survives every fault.
  EventId Schedule(Duration delay, Task task, EventGroup* group = nullptr);

  // Does nothing if `event` has already run.
  void Cancel(EventId event);
  void CancelGroup(const EventGroup* group);
  void ResumeGroup(EventGroup& group);

  void RunFor(Duration duration);

  // Advances the time without running anything, as if all machines were suspended together.
  void SkipTime(Duration duration) { now_ += duration; }

  // Evaluates `condition` after every event. Returns false if `timeout` passes first.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout);

  // Covers the time of every event and the bytes of every message. Two runs of one seed must agree.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTrace(std::string_view bytes);

  uint64_t GetEventCount() const { return event_count_; }

 private:
  struct Slot {
    EventId id = 0;  // 0 if free.
    EventGroup* group = nullptr;
    Task task;
  };

  struct QueueEntry {
    TimePoint time;
    uint64_t order;
    EventId id;

    bool operator>(const QueueEntry& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  Slot* FindSlot(EventId event);
  Task ReleaseSlot(Slot& slot);
  bool RunNextEvent(TimePoint deadline);

  Random random_;
  TimePoint now_{1h};  // Not the epoch, which protocol code may use to mean "never".
  uint64_t next_order_ = 1;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
};

}  // namespace ridgeway::simulation
