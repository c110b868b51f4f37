#pragma once

#include <algorithm>

#include "storage/shared_log.h"

namespace ridgeway::raft {

// The time between two blocks of a transfer that leaves this node's disk and event loop to its
// clients. It is zero on an idle node. A transfer uses the longer interval of its two ends.
inline Duration GetSnapshotBlockInterval(const EventLoop& loop, const SharedLog& log) {
  // Encrypting or decrypting a block takes a loop about one batching interval.
  constexpr int kBatchingIntervalsPerBlock = 20;
  return std::max(log.GetBulkIoDelay(), kBatchingIntervalsPerBlock * loop.GetBatchingInterval());
}

}  // namespace ridgeway::raft
