#pragma once

#include <deque>
#include <map>
#include <optional>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// Chooses the time before which a shard forgets writes. The watermark never decreases, so one that
// followed a wall clock that is ahead would make the shard refuse all writes until that time. So a
// reading counts only after the retention period has passed on the monotonic clock as well, and
// only as far as the readings of a majority of the voters support it. See journal/retry-table.md.
class WatermarkClock {
 public:
  static constexpr Duration kSampleInterval = 15s;
  static constexpr Duration kRetention = 5min;

  explicit WatermarkClock(const ShardContext& context);

  // On the leader. Returns nothing if there is no record to expire, or no majority has voted.
  std::optional<int64_t> ChooseWatermarkUs() const;

  void RecordVote(const pb::WatermarkVote& vote);

 private:
  struct Vote {
    int64_t watermark_us = 0;
    TimePoint received_at;
  };

  std::optional<int64_t> GetLocalWatermarkUs() const;
  void SampleWallTime();
  void SendVote();

  const ShardContext& context_;
  ShardCaller caller_;
  Timer timer_;
  std::deque<int64_t> samples_us_;
  std::map<NodeId, Vote> votes_;
};

}  // namespace ridgeway
