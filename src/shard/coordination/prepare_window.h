#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/check.h"
#include "base/time.h"

namespace ridgeway {

// Limits the prepares in flight to one shard. The limit doubles in each round trip in which it is
// used and the replies are timely, and is halved once in each round trip with a late reply. A slow
// disk makes replies late too, so only an overload takes the limit below its initial value.
class PrepareWindow {
 public:
  enum class Signal : uint8_t { kTimely, kLate, kOverloaded };

  bool IsFull() const { return in_flight_count_ >= limit_; }

  void RecordSend() { ++in_flight_count_; }

  void RecordReply(TimePoint send_time, TimePoint now, Signal signal) {
    RIDGEWAY_CHECK(in_flight_count_ > 0);
    const bool may_grow =
        signal == Signal::kTimely || (signal == Signal::kLate && limit_ < kInitialLimit);
    if (may_grow && 2 * in_flight_count_ >= limit_) {
      limit_ = std::min(limit_ + 1, kMaxLimit);
    } else if (!may_grow && send_time >= last_decrease_time_) {
      limit_ = std::max(limit_ / 2, signal == Signal::kLate ? kInitialLimit : 1);
      last_decrease_time_ = now;
    }
    --in_flight_count_;
  }

 private:
  static constexpr size_t kInitialLimit = 16;
  // A quarter of a shard's open transactions, so that a paused destination blocks no other.
  static constexpr size_t kMaxLimit = 256;

  size_t limit_ = kInitialLimit;
  size_t in_flight_count_ = 0;
  TimePoint last_decrease_time_;
};

}  // namespace ridgeway
