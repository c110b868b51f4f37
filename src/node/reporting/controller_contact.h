#pragma once

#include <optional>

#include "base/time.h"

namespace ridgeway {

// Measures for how long a node's copy of the cluster map may have missed decisions.
class ControllerContact {
 public:
  // The monotonic clock stops while a machine is suspended, and the wall clock can be set back. So
  // the longer of their intervals counts.
  struct Timestamp {
    TimePoint monotonic_time;
    Duration wall_time{};
  };

  // A leader of the controller has answered, and the node has its map.
  void RecordReply(const Timestamp& now);

  // Returns the time since the last reply that counts, or nothing before the first.
  std::optional<Duration> GetSilence(const Timestamp& now) const;

 private:
  std::optional<Timestamp> last_counted_reply_;
  Timestamp last_reply_;
  TimePoint counts_from_ = TimePoint::min();
};

}  // namespace ridgeway
