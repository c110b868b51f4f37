#pragma once

#include <boost/intrusive/set.hpp>
#include <map>

#include "client/calls/call.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Wakes any number of calls with one loop timer. Calls are sorted by
// their wake times only when the first of them is due. Nearly all are answered before, and so cost
// two list operations. A backlog waits for its deadlines in buckets, since sorting a call among
// 100,000 others costs many cache misses.
class CallTimer {
 public:
  CallTimer(EventLoop& loop, absl::AnyInvocable<void(Call&)> on_wake)
      : loop_(loop), timer_(loop), on_wake_(std::move(on_wake)) {}

  // Replaces the call's earlier wake time, if any.
  void ScheduleCall(Call& call, TimePoint wake_at);
  void CancelCall(Call& call);

 private:
  struct WakesEarlier {
    bool operator()(const Call& left, const Call& right) const {
      return left.progress.wake_at < right.progress.wake_at;
    }
  };
  using Hook = boost::intrusive::member_hook<Call, boost::intrusive::set_member_hook<>,
                                             &Call::sorted_timer_hook>;

  void StartTimer(TimePoint wake_at);
  void SortCalls(TimePoint now);
  void WakeDueCalls();

  EventLoop& loop_;
  Timer timer_;
  TimePoint timer_expiry_;
  absl::AnyInvocable<void(Call&)> on_wake_;
  CallList<&Call::unsorted_timer_hook> unsorted_calls_;
  TimePoint sort_at_ = TimePoint::max();  // No call in `unsorted_calls_` wakes before this.
  std::map<TimePoint, CallList<&Call::unsorted_timer_hook>> buckets_;  // By their start.
  boost::intrusive::multiset<Call, Hook, boost::intrusive::compare<WakesEarlier>> sorted_calls_;
};

}  // namespace ridgeway
