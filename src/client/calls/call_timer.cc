#include "client/calls/call_timer.h"

namespace ridgeway {
namespace {

constexpr Duration kBucketLength = 64ms;

}  // namespace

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

void CallTimer::SortCalls(TimePoint now) {
  while (!unsorted_calls_.empty()) {
    Call& call = unsorted_calls_.front();
    unsorted_calls_.pop_front();
    const TimePoint wake_at = call.progress.wake_at;
    const TimePoint bucket_start = wake_at - wake_at.time_since_epoch() % kBucketLength;
    if (bucket_start > now) {
      buckets_[bucket_start].push_back(call);
    } else {
      sorted_calls_.insert(call);
    }
  }
  sort_at_ = TimePoint::max();
}

void CallTimer::WakeDueCalls() {
  const TimePoint now = loop_.Now();
  for (; !buckets_.empty() && buckets_.begin()->first <= now; buckets_.erase(buckets_.begin())) {
    unsorted_calls_.splice(unsorted_calls_.begin(), buckets_.begin()->second);
    sort_at_ = now;
  }
  if (sort_at_ <= now) SortCalls(now);
  while (!sorted_calls_.empty() && sorted_calls_.begin()->progress.wake_at <= now) {
    Call& call = *sorted_calls_.begin();
    CancelCall(call);
    on_wake_(call);
  }
  if (!sorted_calls_.empty()) StartTimer(sorted_calls_.begin()->progress.wake_at);
  while (!buckets_.empty() && buckets_.begin()->second.empty()) buckets_.erase(buckets_.begin());
  if (!buckets_.empty()) StartTimer(buckets_.begin()->first);
  if (sort_at_ != TimePoint::max()) StartTimer(sort_at_);
}

}  // namespace ridgeway
