#pragma once

#include "base/latency_histogram.h"
#include "base/time.h"

namespace ridgeway::wal {

// The latency and the rate of a log's commits, by which snapshots are paced.
class CommitStatistics {
 public:
  explicit CommitStatistics(TimePoint now) : period_start_time_(now) {}

  void RecordCommit(TimePoint start_time, TimePoint now);

  const LatencyHistogram& GetLatency() const { return latency_; }

  // See the methods of SharedLog with these names.
  bool IsIdle(TimePoint now) const;
  Duration GetBulkIoDelay(TimePoint now) const;

 private:
  LatencyHistogram latency_;
  Duration last_latency_{};
  TimePoint period_start_time_;
  uint64_t period_commit_count_ = 0;
  bool was_last_period_idle_ = false;
};

}  // namespace ridgeway::wal
