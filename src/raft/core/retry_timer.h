#pragma once

#include <algorithm>

#include "raft/options.h"

namespace ridgeway::raft {

// Decides when one outstanding request is overdue: after twice the usual round trip, and then with
// exponential backoff up to the tick interval.
class RetryTimer {
 public:
  explicit RetryTimer(const Options& options) : options_(options) {}

  bool IsRunning() const { return deadline_ != TimePoint::max(); }
  bool IsOverdue(TimePoint now) const { return now >= deadline_; }
  TimePoint GetDeadline() const { return deadline_; }

  // Records the first transmission or, while running, a retransmission.
  void RecordSend(TimePoint now) {
    if (!IsRunning()) start_time_ = now;
    delay_ = std::min(IsRunning() ? 2 * delay_ : GetFirstDelay(), options_.tick_interval);
    deadline_ = now + delay_;
  }

  // The cap on the sample keeps one outage from slowing the detection of the next.
  void RecordReply(TimePoint now) {
    if (!IsRunning()) return;
    round_trip_ += (std::min(now - start_time_, 2 * GetFirstDelay()) - round_trip_) / 8;
    Cancel();
  }

  void Cancel() { deadline_ = TimePoint::max(); }

 private:
  Duration GetFirstDelay() const {
    return std::max(options_.min_read_retry_delay, 2 * round_trip_);
  }

  const Options& options_;
  Duration round_trip_{};
  Duration delay_{};
  TimePoint start_time_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace ridgeway::raft
