#include "controller/slowdown_recorder.h"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeway {

void SlowdownRecorder::ObserveReport(const pb::NodeReport& report, TimePoint now) {
  for (const pb::ShardLoad& load : report.loads()) {
    if (!load.has_slowdown() || now < next_event_times_[load.shard()]) continue;
    const TimePoint empty_at = std::max(bucket_empty_at_, now) + kMeanClusterInterval;
    if (empty_at - now > kMaxBurstCount * kMeanClusterInterval) return;
    bucket_empty_at_ = empty_at;
    next_event_times_[load.shard()] = now + kMinShardInterval;
    editor_.RecordEvent("slow_shard",
                        fmt::format("shard {} on node {}: {}", load.shard(), report.node(),
                                    load.slowdown().symptoms()),
                        load.slowdown().sources());
  }
}

}  // namespace ridgeway
