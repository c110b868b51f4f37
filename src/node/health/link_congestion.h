#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/ids.h"
#include "base/time.h"

namespace ridgeway {

// Estimates the queue of this node's network link from probes to its peers, and derives from it a
// send interval for clients and a delay that Raft's timeouts must allow for.
//
// The *standing delay* is the least of the latest round trips, each less the least one ever to its
// peer. So a slow or paused peer does not raise it. A short queue overflows at a small delay, so
// lost probes count too, but only while no probe finds the queue empty: a faulty link loses packets
// without a standing delay.
class LinkCongestion {
 public:
  // Returns the id of the probe.
  uint64_t AddProbe(NodeId peer, TimePoint now);

  // `loop_delay` is the part of the round trip in which the probe or its reply waited for a loop.
  void OnReply(NodeId peer, uint64_t probe_id, TimePoint now, Duration loop_delay = {});

  // Call this about every 10 ms.
  void Update(TimePoint now);

  Duration GetSendInterval() const { return send_interval_; }

  // Follows an increase at once, and falls slowly.
  Duration GetPeakDelay() const { return peak_delay_; }

  bool IsActive() const { return send_interval_ > 0ns || peak_delay_ > 0ns; }

  // True if the last reply was delayed, so that a queue may be forming.
  bool IsLastReplyDelayed(TimePoint now) const;

  // Returns the last round trip if all since `start_time` have been long, and otherwise 0. Unlike
  // the standing delay, it does not adapt to a route that has become longer.
  Duration GetLongRoundTrip(TimePoint start_time) const {
    return short_round_trip_time_ < start_time ? long_round_trip_ : Duration();
  }

  // The last time at which IsActive was false.
  TimePoint uncongested_at() const { return uncongested_at_; }

 private:
  struct Probe {
    uint64_t id = 0;
    TimePoint sent_at;
  };

  struct Peer {
    std::deque<Probe> probes;  // Unanswered, oldest first.
    Duration min_round_trip = Duration::max();
    TimePoint replied_at;
  };

  Duration GetStandingDelay(TimePoint now) const;
  void UpdateSendInterval(Duration delay, bool is_overflowing, Duration elapsed);

  absl::flat_hash_map<NodeId, Peer> peers_;
  uint64_t last_probe_id_ = 0;
  std::deque<Duration> delays_;  // Of the latest replies.
  double loss_ratio_ = 0;        // A moving average.
  TimePoint probed_at_;
  TimePoint replied_at_;
  TimePoint short_round_trip_time_;  // Or that of the first probe after an idle period.
  Duration long_round_trip_{};       // Of the last reply, or 0 if that was short.
  TimePoint updated_at_;
  TimePoint lossless_delay_since_;
  TimePoint random_loss_expiry_;  // A probe has found no queue although others were lost.
  TimePoint uncongested_at_;
  TimePoint drain_expiry_;
  Duration mean_delay_{};
  Duration integral_{};
  Duration send_interval_{};
  Duration peak_delay_{};
};

}  // namespace ridgeway
