#include "shard/known_shards.h"

#include <algorithm>

namespace ridgeway {

ShardId FindMaxKnownShard(const ShardContext& context) {
  ShardId shard = std::max(context.node.cluster.GetShardCount(), context.state.max_known_shard);
  // These name a new shard until Maintenance has logged it.
  for (const auto& [number, transaction] : context.state.transactions) {
    shard = std::max(shard, transaction.migration().shard());
  }
  for (const auto& [directory_id, forwarding] : context.state.name_space.forwardings()) {
    for (const Fragment& fragment : forwarding.fragments()) shard = std::max(shard, fragment.shard);
  }
  return shard;
}

}  // namespace ridgeway
