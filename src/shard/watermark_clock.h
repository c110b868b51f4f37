#pragma once

#include <deque>
#include <optional>

#include "shard/shard_context.h"

namespace ridgeway {

// Chooses the issue time before which a shard forgets writes: the one that ClusterTime had
// kRetention ago. So if that clock jumps forward, clients have kRetention to learn the new time.
class WatermarkClock {
 public:
  static constexpr Duration kSampleInterval = 15s;
  static constexpr Duration kRetention = 5min;

  explicit WatermarkClock(const ShardContext& context);

  // Returns nothing if there is no record or trash to expire, or the samples cover less than
  // kRetention.
  std::optional<int64_t> ChooseWatermarkUs() const;

  // Takes the samples of another replica on the same node, if it has more.
  void CopySamples(const WatermarkClock& other);

  // Keeps the issue time ahead of the state's watermark, which outlasts a restart.
  void OnWatermarkChanged() const;

 private:
  void SampleIssueTime();

  const ShardContext& context_;
  Timer timer_;
  std::deque<int64_t> samples_us_;
};

}  // namespace ridgeway
