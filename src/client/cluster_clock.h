#pragma once

#include <cstdint>

#include "runtime/event_loop.h"

namespace ridgeway {

// The client's copy of the nodes' issue clock (see ClusterTime), for WriteId::issued_at_us. The
// client's own wall clock may be wrong by any amount.
class ClusterClock {
 public:
  explicit ClusterClock(EventLoop& loop) : loop_(loop) {}

  // The issue clock never goes back, so an earlier time is from a node that has yet to catch up.
  void Synchronize(int64_t issue_time_us) {
    const TimePoint now = loop_.Now();
    if (IsSynchronized(now) && issue_time_us < GetTimeUs(now) - kMaxDrift / 1us) return;
    issue_time_us_ = issue_time_us;
    synchronized_at_ = now;
    // Clients that start together must not ask together.
    next_refresh_at_ =
        now + kMaxAge / 2 - kRefreshJitter + loop_.GenerateDuration(2 * kRefreshJitter);
    local_wall_time_ = Duration(loop_.GetWallTimeNs());
  }

  void Invalidate() { issue_time_us_ = 0; }

  // Returns false after kMaxAge, and once the local clocks disagree on the time since Synchronize:
  // the wall clock was set or the machine was suspended, and only a node can tell which.
  bool IsSynchronized(TimePoint now) const {
    const Duration age = now - synchronized_at_;
    return issue_time_us_ != 0 && age < kMaxAge &&
           abs(Duration(loop_.GetWallTimeNs()) - local_wall_time_ - age) <= kMaxDrift;
  }

  // Returns true if the caller should ask a node for the time, so that kMaxAge is not reached.
  bool TryStartRefresh(TimePoint now) {
    if (now < next_refresh_at_) return false;
    next_refresh_at_ = now + kRefreshRetryInterval;
    return true;
  }

  // Requires an earlier Synchronize.
  int64_t GetTimeUs(TimePoint now) const { return issue_time_us_ + (now - synchronized_at_) / 1us; }

 private:
  static constexpr Duration kMaxDrift = 2s;
  // Shards refuse the old time 5 minutes after the issue clock has jumped forward.
  static constexpr Duration kMaxAge = 3min;
  static constexpr Duration kRefreshJitter = 8s;
  static constexpr Duration kRefreshRetryInterval = 10s;

  EventLoop& loop_;
  TimePoint next_refresh_at_;
  // The three clocks at the last Synchronize.
  int64_t issue_time_us_ = 0;
  TimePoint synchronized_at_;
  Duration local_wall_time_{};
};

}  // namespace ridgeway
