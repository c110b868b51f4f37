#pragma once

#include <string>

#include "protocol/load.pb.h"
#include "shard/replica_context.h"

namespace ridgeway {

// Decides whether a replica has been slow or overloaded since its previous load report, and logs
// who used it most at that time.
class SlowdownDetector {
 public:
  explicit SlowdownDetector(const ReplicaMetrics& metrics)
      : metrics_(metrics), window_metrics_(metrics) {}

  // Sets the slowdown of `report`, whose rates must be complete, if there is one. `send_interval`
  // is the longest that the replica imposes on its clients.
  void AddSlowdown(TimePoint now, Duration send_interval, pb::ShardLoad& report);

 private:
  const ReplicaMetrics& metrics_;
  ReplicaMetrics window_metrics_;  // At the start of the window.
  TimePoint window_end_;
  TimePoint next_log_time_;
};

}  // namespace ridgeway
