#include "storage/log/commit_statistics.h"

#include <algorithm>

#include "base/stage_trace.h"

namespace ridgeway::wal {
namespace {

// At most one of this many commits waits for a step of bulk I/O. The limit on the delay keeps
// snapshots ahead of the log on a disk that is always slow.
constexpr int kCommitsPerBulkStep = 2;
constexpr Duration kMaxBulkIoDelay = 4ms;

// A log is idle while a period of this many commits takes at least kIdlePeriod.
constexpr uint64_t kCommitsPerPeriod = 50;
constexpr Duration kIdlePeriod = 1s;

}  // namespace

void CommitStatistics::RecordCommit(TimePoint start_time, TimePoint now) {
  last_latency_ = now - start_time;
  latency_.Record(last_latency_);
  RecordStage(Stage::kLogSync, last_latency_, now);
  if (++period_commit_count_ < kCommitsPerPeriod) return;
  was_last_period_idle_ = now >= period_start_time_ + kIdlePeriod;
  period_start_time_ = now;
  period_commit_count_ = 0;
}

bool CommitStatistics::IsIdle(TimePoint now) const {
  return was_last_period_idle_ || now >= period_start_time_ + kIdlePeriod;
}

Duration CommitStatistics::GetBulkIoDelay(TimePoint now) const {
  if (IsIdle(now)) return 0ns;
  return std::min(kCommitsPerBulkStep * last_latency_, kMaxBulkIoDelay);
}

}  // namespace ridgeway::wal
