#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"

namespace ridgeway {

// The weight, in an exponential moving average, of a sample that covers `elapsed`.
inline double GetAveragingGain(Duration elapsed, Duration time_constant) {
  return 1 - std::exp(-ToSeconds(elapsed) / ToSeconds(time_constant));
}

// Estimates the rate at which clients send frames. It measures time by the frames' arrival in the
// kernel, so a node that falls behind sees more than it serves. A network that stalls and then
// delivers its backlog does not raise the estimate: the frames that were missing count as late.
class ArrivalRate {
 public:
  static constexpr Duration kTimeConstant = 50ms;
  static constexpr Duration kLongTimeConstant = 300ms;

  void AddFrame(double weight, TimePoint arrival) {
    count_ += weight;
    last_arrival_ = arrival;
  }

  // Ends an interval of length `elapsed`.
  void Update(TimePoint now, Duration elapsed);

  double rate() const { return rate_; }
  // Omits late frames, which clients may have sent to another node instead.
  double GetReceivedRate() const {
    return std::min(rate_, received_per_second_ / arrival_time_per_second_);
  }
  // For each second of the loop's time, so its integral is the number of frames.
  double served_rate() const { return received_per_second_; }
  double long_term_rate() const { return long_term_rate_; }
  Duration queue_delay() const { return queue_delay_; }

  // True if the last frame of the last interval had waited in a queue.
  bool HasBacklog() const { return backlog_.has_value(); }
  // The rate at which the frames of that queue have arrived. Unlike rate(), it shows a rise of any
  // size after one interval. Returns 0 without a queue.
  double GetBacklogRate() const;
  // False if chance or a stall of the network could explain that rate.
  bool IsBacklogLarge() const;
  // How long that queue has lasted. Returns 0 without one, or if it has had only a few frames.
  Duration GetBacklogAge(TimePoint now) const;

 private:
  // The frames that were served since the queue began.
  struct Backlog {
    TimePoint start_time;
    // A shard has several queues, so a frame may be older than `start_time` or its predecessors.
    TimePoint first_arrival;
    TimePoint last_arrival;
    double count = 0;
  };

  double count_ = 0;  // In this interval.
  std::optional<TimePoint> last_arrival_;
  Duration queue_delay_{};  // At the end of the last interval.
  double late_count_ = 0;
  std::optional<Backlog> backlog_;

  // Moving averages, for each second of the loop's time.
  double frames_per_second_ = 0;
  double received_per_second_ = 0;
  double arrival_time_per_second_ = 1;

  double rate_ = 0;
  double long_term_rate_ = 0;
};

}  // namespace ridgeway
