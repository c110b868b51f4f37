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

 private:
  static constexpr Duration kDrainTimePerCall = 200us;
  static constexpr Duration kSustainedLevel = 8192 * kDrainTimePerCall;

  TimePoint empty_at_;
};

}  // namespace ridgeway
