#pragma once

#include <optional>

#include "base/time.h"

namespace ridgeway {

struct Call;

// A replica refuses a write at once, so writes that polled a shard without a serving leader would
// overload the nodes that its election needs. During a search only one write is sent, the probe.
// The others wait in their queue until the shard accepts a write or names another leader.
class LeaderSearch {
 public:
  bool IsActive() const { return started_at_.has_value(); }

  // Null from the end of one probe's call until the sender has chosen the next.
  Call* probe() const { return probe_; }
  void SetProbe(Call* probe) { probe_ = probe; }

  // Returns true if `write` must not be sent now.
  bool Blocks(const Call& write) const { return IsActive() && probe_ != &write; }

  Duration GetDuration(TimePoint now) const { return now - started_at_.value_or(now); }

  void Start(Call& probe, TimePoint now) {
    started_at_ = now;
    probe_ = &probe;
  }

  void End() { *this = {}; }

  // The time of the last reply in which a replica has refused a write.
  TimePoint refused_at() const { return refused_at_; }
  void set_refused_at(TimePoint time) { refused_at_ = time; }

 private:
  std::optional<TimePoint> started_at_;
  Call* probe_ = nullptr;
  TimePoint refused_at_;
};

}  // namespace ridgeway
