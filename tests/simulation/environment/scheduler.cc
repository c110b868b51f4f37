#include "simulation/environment/scheduler.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace ridgeway::simulation {
namespace {

// An event id is a serial number above a slot index, so a reused slot does not match an old id.
constexpr int kSlotBits = 26;
constexpr uint64_t kSlotMask = (uint64_t{1} << kSlotBits) - 1;

}  // namespace

Scheduler::EventId Scheduler::Schedule(Duration delay, Task task, EventGroup* group) {
  if (free_slots_.empty()) {
    RIDGEWAY_CHECK(slots_.size() <= kSlotMask);
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slots_.back();
  free_slots_.pop_back();
  const uint64_t order = next_order_++;
  const EventId id = order << kSlotBits | slot_index;
  slots_[slot_index] = {id, group, std::move(task)};
  queue_.push({now_ + std::clamp(delay, Duration::zero(), TimePoint::max() - now_), order, id});
  return id;
}

void Scheduler::Cancel(EventId event) {
  if (Slot* slot = FindSlot(event)) ReleaseSlot(*slot);
}

void Scheduler::CancelGroup(const EventGroup* group) {
  // The destructor of a task may schedule or cancel events, so the tasks outlive the iteration.
  std::vector<Task> tasks;
  for (Slot& slot : slots_) {
    if (slot.id != 0 && slot.group == group) tasks.push_back(ReleaseSlot(slot));
  }
}

void Scheduler::ResumeGroup(EventGroup& group) {
  group.is_paused = false;
  for (const EventId id : group.overdue_events) queue_.push({now_, next_order_++, id});
  group.overdue_events.clear();
}

void Scheduler::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Scheduler::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (!RunNextEvent(deadline)) {
      now_ = std::max(now_, deadline);
      return false;
    }
  }
  return true;
}

void Scheduler::AddToTrace(std::string_view bytes) {
  trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), 0) ^ std::rotl(trace_hash_, 17);
}

Scheduler::Slot* Scheduler::FindSlot(EventId event) {
  const size_t slot_index = event & kSlotMask;
  const bool is_pending =
      event != 0 && slot_index < slots_.size() && slots_[slot_index].id == event;
  return is_pending ? &slots_[slot_index] : nullptr;
}

Task Scheduler::ReleaseSlot(Slot& slot) {
  free_slots_.push_back(std::exchange(slot.id, 0) & kSlotMask);
  return std::exchange(slot.task, nullptr);
}

bool Scheduler::RunNextEvent(TimePoint deadline) {
  while (!queue_.empty() && queue_.top().time <= deadline) {
    const QueueEntry entry = queue_.top();
    queue_.pop();
    Slot* slot = FindSlot(entry.id);
    if (slot == nullptr) continue;
    if (slot->group != nullptr && slot->group->is_paused) {
      slot->group->overdue_events.push_back(entry.id);
      continue;
    }
    now_ = std::max(now_, entry.time);
    ++event_count_;
    constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
    trace_hash_ = (std::rotl(trace_hash_, 23) + now_.time_since_epoch().count()) * kOddMultiplier;
    EventGroup* group = slot->group;
    Task task = ReleaseSlot(*slot);
    if (group != nullptr && group->listener) group->listener();
    task();
    return true;
  }
  return false;
}

}  // namespace ridgeway::simulation
