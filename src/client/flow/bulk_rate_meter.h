#pragma once

#include <algorithm>

#include "base/time.h"

namespace ridgeway {

// A leaky bucket that tells whether the bulk calls to one shard pay for a TCP connection. They cost
// the node many times a handshake by then, and a node can serve only a few hundred clients at that
// rate, so it never runs out of connections. See journal/design/worker-processes.md.
class BulkRateMeter {
 public:
  void AddCalls(size_t call_count, TimePoint now) {
    const Duration drain_time = static_cast<int64_t>(call_count) * kDrainTimePerCall;
    empty_at_ = std::min(std::max(empty_at_, now) + drain_time, now + 2 * kSustainedLevel);
  }

  bool IsSustained(TimePoint now) const { return empty_at_ > now + kSustainedLevel; }

  // For an attempt in a stream that has timed out or has waited for a TCP retransmission. A stall
  // that follows a suspension within its duration doubles that duration.
  void OnStreamStall(TimePoint now) {
    if (IsSuspended(now)) return;
    suspension_ = now < suspended_until_ + suspension_ ? std::min(2 * suspension_, kMaxSuspension)
                                                       : kMinSuspension;
    suspended_until_ = now + suspension_;
    empty_at_ = now;
  }

  // Returns true while a recent stall shows that a connection costs more latency than datagrams.
  bool IsSuspended(TimePoint now) const { return now < suspended_until_; }

 private:
  static constexpr Duration kDrainTimePerCall = 200us;
  static constexpr Duration kSustainedLevel = 8192 * kDrainTimePerCall;
  // A stall takes about 250 ms, which is 5% of kMinSuspension.
  static constexpr Duration kMinSuspension = 5s;
  static constexpr Duration kMaxSuspension = 80s;

  TimePoint empty_at_;
  TimePoint suspended_until_ = TimePoint::min();
  Duration suspension_{};
};

}  // namespace ridgeway
