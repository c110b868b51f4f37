#include "runtime/linux/loop/timer_queue.h"

#include <algorithm>
#include <functional>

#include "base/check.h"

namespace ridgeway {
namespace {

constexpr int kSlotBits = 24;
constexpr uint64_t kSlotMask = (uint64_t{1} << kSlotBits) - 1;
constexpr uint64_t kMaxSequence = UINT64_MAX >> kSlotBits;
constexpr size_t kMinStaleEntryCount = 256;

}  // namespace

EventLoop::TimerId TimerQueue::Start(TimePoint deadline, Task task) {
  if (free_slots_.empty()) {
    RIDGEWAY_CHECK(slots_.size() <= kSlotMask);
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  const EventLoop::TimerId timer = next_sequence_ << kSlotBits | index;
  next_sequence_ = next_sequence_ % kMaxSequence + 1;
  slots_[index].timer = timer;
  slots_[index].task = std::move(task);

  if (heap_.size() > 2 * (slots_.size() - free_slots_.size()) + kMinStaleEntryCount) {
    std::erase_if(heap_, [this](const HeapEntry& entry) { return !IsPending(entry.timer); });
    std::ranges::make_heap(heap_, std::greater());
  }
  heap_.push_back({deadline, timer});
  std::ranges::push_heap(heap_, std::greater());
  return timer;
}

void TimerQueue::Cancel(EventLoop::TimerId timer) {
  if (IsPending(timer)) TakeTask(timer);
}

TimePoint TimerQueue::GetNextDeadline() {
  while (!heap_.empty() && !IsPending(heap_.front().timer)) PopHeap();
  return heap_.empty() ? TimePoint::max() : heap_.front().deadline;
}

Task TimerQueue::TakeDueTask(TimePoint now) {
  if (GetNextDeadline() >= now) return nullptr;
  const EventLoop::TimerId timer = heap_.front().timer;
  PopHeap();
  return TakeTask(timer);
}

void TimerQueue::Clear() {
  while (GetNextDeadline() != TimePoint::max()) Cancel(heap_.front().timer);
}

bool TimerQueue::IsPending(EventLoop::TimerId timer) const {
  const size_t index = timer & kSlotMask;
  return timer != 0 && index < slots_.size() && slots_[index].timer == timer;
}

Task TimerQueue::TakeTask(EventLoop::TimerId timer) {
  Slot& slot = slots_[timer & kSlotMask];
  slot.timer = 0;
  free_slots_.push_back(timer & kSlotMask);
  return std::exchange(slot.task, nullptr);
}

void TimerQueue::PopHeap() {
  std::ranges::pop_heap(heap_, std::greater());
  heap_.pop_back();
}

}  // namespace ridgeway
