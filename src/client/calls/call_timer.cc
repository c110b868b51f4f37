#include "client/calls/call_timer.h"

namespace ridgeway {

void CallTimer::ScheduleCall(Call& call, TimePoint wake_at) {
  CancelCall(call);
  call.progress.wake_at = wake_at;
  unsorted_calls_.push_back(call);
  sort_at_ = std::min(sort_at_, wake_at);
  StartTimer(wake_at);
}

void CallTimer::CancelCall(Call& call) {
  call.unsorted_timer_hook.unlink();
  if (call.sorted_timer_hook.is_linked()) sorted_calls_.erase(sorted_calls_.iterator_to(call));
}

// A timer that expires too early is left running: it costs less than a restart for each reply.
void CallTimer::StartTimer(TimePoint wake_at) {
  if (timer_.IsRunning() && timer_expiry_ <= wake_at) return;
  timer_expiry_ = wake_at;
  timer_.Start(std::max(wake_at - loop_.Now(), Duration::zero()), [this] { WakeDueCalls(); });
}

void CallTimer::SortCalls() {
  while (!unsorted_calls_.empty()) {
    sorted_calls_.insert(unsorted_calls_.front());
    unsorted_calls_.pop_front();
  }
  sort_at_ = TimePoint::max();
}

void CallTimer::WakeDueCalls() {
  const TimePoint now = loop_.Now();
  if (sort_at_ <= now) SortCalls();
  while (!sorted_calls_.empty() && sorted_calls_.begin()->progress.wake_at <= now) {
    Call& call = *sorted_calls_.begin();
    CancelCall(call);
    on_wake_(call);
  }
  if (!sorted_calls_.empty()) StartTimer(sorted_calls_.begin()->progress.wake_at);
  if (sort_at_ != TimePoint::max()) StartTimer(sort_at_);
}

}  // namespace ridgeway
