#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// Decides for how long an event loop sleeps between two polls instead of being woken by each
// packet. A wake-up costs more than a request, on both the waking and the woken thread, so batching
// pays as soon as an interval collects a few requests. But it would slow a few synchronous clients,
// however high their rate. So the interval grows with the number of distinct recent senders, which
// batching does not change. See journal/design/batching-by-senders.md.
class BatchPacer {
 public:
  // Zero, the default, disables batching.
  void SetInterval(Duration interval) { max_interval_ = interval; }

  // For a loop whose core spins while it waits, so that its idle time is free. While it has plenty,
  // it polls more often than once in an interval. See journal/design/lookup-latency.md.
  void RecordFreeIdleTime(Duration idle_time) { free_idle_time_ += idle_time; }

  // The time between two polls of a loop that batches at `interval`.
  Duration GetPollInterval(Duration interval) const {
    return has_free_time_ ? interval * 3 / 5 : interval;
  }

  // `sender` is any number that differs between most senders.
  void CountArrival(uint64_t sender) {
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    senders_[sender * kGoldenRatio >> (64 - kSenderHashBits)] = true;
  }

  // Records that the loop has polled its sockets at `now`.
  void RecordPoll(TimePoint now);

  // From zero on a quiet loop to the argument of SetInterval.
  Duration GetActiveInterval() const { return interval_; }

  TimePoint GetNextPollTime() const { return poll_time_ + GetPollInterval(interval_); }

 private:
  static constexpr int kSenderHashBits = 10;

  Duration max_interval_{};
  Duration interval_{};
  TimePoint poll_time_;
  TimePoint window_start_;
  Duration free_idle_time_{};  // In the current window.
  bool has_free_time_ = false;
  std::bitset<1 << kSenderHashBits> senders_;  // Of the current window.
  double sender_count_ = 0;                    // The decaying maximum of the windows' counts.
};

}  // namespace ridgeway
