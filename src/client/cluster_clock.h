#pragma once

#include <cstdint>
#include <cstdlib>
#include <optional>

#include "runtime/event_loop.h"

namespace ridgeway {

// The wall time that the nodes report, for WriteId::issued_at_us. The client's own wall clock may
// be wrong by any amount.
class ClusterClock {
 public:
  explicit ClusterClock(EventLoop& loop) : loop_(loop) {}

  void Synchronize(int64_t cluster_time_us) {
    const int64_t wall_time_us = loop_.GetWallTimeNs() / 1000;
    offsets_ = {cluster_time_us - wall_time_us, wall_time_us - GetMonotonicTimeUs()};
  }

  // Returns false once the local clocks disagree on the time since Synchronize: the wall clock was
  // set or the machine was suspended, and only a node can tell which.
  bool IsSynchronized() const {
    constexpr int64_t kMaxDriftUs = 2'000'000;
    return offsets_ && std::abs(loop_.GetWallTimeNs() / 1000 - GetMonotonicTimeUs() -
                                offsets_->wall_minus_monotonic_us) <= kMaxDriftUs;
  }

  // Requires an earlier Synchronize.
  int64_t GetTimeUs(TimePoint now) const {
    const Offsets offsets = offsets_.value_or(Offsets());
    return now.time_since_epoch() / 1us + offsets.wall_minus_monotonic_us +
           offsets.cluster_minus_wall_us;
  }

 private:
  struct Offsets {
    int64_t cluster_minus_wall_us;
    int64_t wall_minus_monotonic_us;
  };

  int64_t GetMonotonicTimeUs() const { return loop_.Now().time_since_epoch() / 1us; }

  EventLoop& loop_;
  std::optional<Offsets> offsets_;
};

}  // namespace ridgeway
