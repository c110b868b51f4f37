#pragma once

#include <cstdint>

namespace ridgeway {

struct HotReadMetrics {
  uint64_t relayed_read_count = 0;     // Replies that this node passed to clients.
  uint64_t batch_count = 0;            // Sent by this node.
  uint64_t batched_request_count = 0;  // The distinct requests in those batches.
  uint64_t dropped_read_count = 0;     // Refused by a full queue, or in a batch that timed out.
  uint64_t published_plan_count = 0;
  uint64_t hot_shard_count = 0;  // In the whole cluster, as far as this node knows.
};

}  // namespace ridgeway
