#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "raft/options.h"

namespace ridgeway::raft {

// Tracks pipelined requests with increasing sequence numbers, where a reply also answers all
// earlier requests. The oldest is overdue after twice the usual round trip, and then with
// exponential backoff up to the tick interval.
class RetryTimer {
 public:
  explicit RetryTimer(const Options& options) : options_(options) {}

  bool IsIdle() const { return requests_.empty(); }
  bool IsOverdue(TimePoint now) const { return now >= deadline_; }
  TimePoint GetDeadline() const { return deadline_; }
  Duration GetRoundTrip() const { return round_trip_; }

  // Records a first transmission or a retransmission. Beyond kMaxTrackedCount, `sequence` replaces
  // that of the newest request, which keeps its send time.
  void RecordSend(uint64_t sequence, TimePoint now) {
    if (requests_.empty()) {
      StartTimer(now, GetFirstDelay());
    } else if (IsOverdue(now)) {
      StartTimer(now, 2 * delay_);
    }
    if (requests_.empty() ||
        (requests_.size() < kMaxTrackedCount && sequence > requests_.back().sequence)) {
      requests_.push_back({sequence, now});
    } else {
      requests_.back().sequence = sequence;
    }
  }

  void RecordReply(uint64_t sequence, TimePoint now) {
    std::optional<TimePoint> send_time;
    while (!requests_.empty() && requests_.front().sequence <= sequence) {
      send_time = requests_.front().send_time;
      requests_.erase(requests_.begin());
    }
    if (!send_time) return;
    // The cap on the sample keeps one outage from slowing the detection of the next.
    round_trip_ += (std::min(now - *send_time, 2 * GetFirstDelay()) - round_trip_) / 8;
    if (requests_.empty()) {
      Cancel();
    } else {
      StartTimer(now, GetFirstDelay());
    }
  }

  void Cancel() {
    requests_.clear();
    deadline_ = TimePoint::max();
  }

 private:
  static constexpr size_t kMaxTrackedCount = 64;

  struct Request {
    uint64_t sequence = 0;
    TimePoint send_time;
  };

  Duration GetFirstDelay() const {
    return std::max(options_.min_read_retry_delay, 2 * round_trip_);
  }

  void StartTimer(TimePoint now, Duration delay) {
    delay_ = std::min(delay, options_.tick_interval);
    deadline_ = now + delay_;
  }

  const Options& options_;
  absl::InlinedVector<Request, 4> requests_;
  Duration round_trip_{};
  Duration delay_{};
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace ridgeway::raft
