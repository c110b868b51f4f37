#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace ridgeway {

// Chooses the time before which a shard forgets writes. The watermark never decreases, so a wall
// clock that jumps ahead would make the shard refuse all writes until that time. A reading
// therefore counts only after the retention period has passed on the monotonic clock as well.
class WatermarkClock {
 public:
  static constexpr Duration kSampleInterval = 15s;
  static constexpr Duration kRetention = 5min;

  explicit WatermarkClock(EventLoop& loop) : loop_(loop), timer_(loop) { Sample(); }

  std::optional<int64_t> GetWatermarkUs() const {
    if (samples_us_.size() < kSampleCount) return std::nullopt;
    return std::min(samples_us_.front(), samples_us_.back() - kRetention / 1us);
  }

 private:
  static constexpr size_t kSampleCount = kRetention / kSampleInterval + 1;

  void Sample() {
    samples_us_.push_back(loop_.GetWallTimeNs() / 1000);
    if (samples_us_.size() > kSampleCount) samples_us_.pop_front();
    timer_.Start(kSampleInterval, [this] { Sample(); });
  }

  EventLoop& loop_;
  Timer timer_;
  std::deque<int64_t> samples_us_;
};

}  // namespace ridgeway
