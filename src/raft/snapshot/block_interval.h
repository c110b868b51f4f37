#pragma once

#include <algorithm>
#include <cmath>

#include "storage/shared_log.h"

namespace ridgeway::raft {

// The longest time between two blocks of a transfer.
inline constexpr Duration kMaxSnapshotBlockInterval = 40ms;

// The time between two blocks of a transfer that leaves this node's disk and event loop to its
// clients. It is zero on an idle node. A transfer uses the longer interval of its two ends.
inline Duration GetSnapshotBlockInterval(EventLoop& loop, const SharedLog& log) {
  // Encrypting or decrypting a block takes a loop about one batching interval.
  constexpr int kBatchingIntervalsPerBlock = 20;
  const double backlog_level = loop.GetScheduler().backlog().GetLevel(loop.Now());
  return std::max({log.GetBulkIoDelay(), kBatchingIntervalsPerBlock * loop.GetBatchingInterval(),
                   FromSeconds(backlog_level * ToSeconds(kMaxSnapshotBlockInterval))});
}

// Derives one transfer's intervals from those that its two ends ask for. See
// journal/design/loss-of-a-domain-under-load.md.
class TransferPacer {
 public:
  explicit TransferPacer(TimePoint start_time)
      : start_time_(start_time), block_deadline_(start_time + kInitialCredit) {}

  // Call it once for each block. Returns the time until the next one.
  Duration AddBlock(TimePoint now, Duration requested_interval) {
    block_deadline_ += kGuaranteedInterval;
    const double ramp_factor = ++block_count_ <= kUnrampedBlockCount ? 1 : GetRampFactor(now);
    return std::min(FromSeconds(ramp_factor * ToSeconds(requested_interval)),
                    now < block_deadline_ ? kMaxSnapshotBlockInterval : kGuaranteedInterval);
  }

 private:
  // All transfers of a rebuild start together. After a sudden rise of the latency, thousands of
  // clients would retry, so the load grows only as fast as their timeouts follow.
  double GetRampFactor(TimePoint now) const {
    return std::max(kInitialFactor * std::exp(-ToSeconds(now - start_time_) / ToSeconds(kRampTime)),
                    1.0);
  }

  static constexpr uint64_t kUnrampedBlockCount = 16;  // These build no queue.
  static constexpr double kInitialFactor = 10;
  static constexpr Duration kRampTime = 3s;

  // A lasting overload must not keep a shard without its replica. So a transfer falls at most
  // kInitialCredit behind one with this interval, which has 10 MiB/s.
  static constexpr Duration kGuaranteedInterval = 12ms;
  static constexpr Duration kInitialCredit = 10s;

  const TimePoint start_time_;
  TimePoint block_deadline_;
  uint64_t block_count_ = 0;
};

}  // namespace ridgeway::raft
