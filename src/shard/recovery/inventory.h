#pragma once

#include "protocol/recovery.pb.h"
#include "shard/state/shard_image.h"

namespace ridgeway {

// A request ignores its further `searched_ids`. This bounds the paths in one inventory.
inline constexpr size_t kMaxSearchedIdCount = 1 << 15;

// Walks all entries if `request` has `searched_ids`.
// If the result has a `space`, add the partitions of `image` with MessageWithPartitions.
pb::ShardInventory CreateInventory(const ShardImage& image, const pb::InventoryRequest& request);

}  // namespace ridgeway
