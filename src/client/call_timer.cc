#include "client/call_timer.h"

namespace ridgeway {

void CallTimer::ScheduleCall(Call& call, TimePoint wake_at) {
  if (call.timer_hook.is_linked()) calls_.erase(calls_.iterator_to(call));
  call.progress.wake_at = wake_at;
  calls_.insert(calls_.end(), call);
  StartTimer(wake_at);
}

void CallTimer::CancelCall(Call& call) {
  if (call.timer_hook.is_linked()) calls_.erase(calls_.iterator_to(call));
  if (calls_.empty()) timer_.Cancel();
}

// A timer that expires too early is left running: it costs less than a restart for each reply.
void CallTimer::StartTimer(TimePoint wake_at) {
  if (timer_.IsRunning() && timer_expiry_ <= wake_at) return;
  timer_expiry_ = wake_at;
  timer_.Start(std::max(wake_at - loop_.Now(), Duration::zero()), [this] { WakeDueCalls(); });
}

void CallTimer::WakeDueCalls() {
  const TimePoint now = loop_.Now();
  while (!calls_.empty() && calls_.begin()->progress.wake_at <= now) {
    Call& call = *calls_.begin();
    calls_.erase(calls_.begin());
    on_wake_(call);
  }
  if (!calls_.empty()) StartTimer(calls_.begin()->progress.wake_at);
}

}  // namespace ridgeway
