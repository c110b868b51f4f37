#pragma once

#include "shard/shard_context.h"

namespace ridgeway {

// Returns the highest shard in the node's map, or to which this shard has ever sent a partition. A
// shard gets its data only from others. So if none of the shards up to N returns more than N, no
// later shard has data, however stale the nodes' maps are.
ShardId FindMaxKnownShard(const ShardContext& context);

}  // namespace ridgeway
