#pragma once

#include "protocol/route.pb.h"

// pb::GroupLocation with binary addresses and without node ids, in less than a third of its bytes.
namespace ridgeway {

// Moves `update.groups` into `update.packed_locations`.
void PackLocations(pb::RouteUpdate& update);

// The reverse, up to any malformed input. It numbers the nodes of each group from 1.
void UnpackLocations(pb::RouteUpdate& update);

// For pb::RouteQuery::located_shards.
void AddToShardBitmap(uint32_t shard, std::string& bitmap);
bool IsInShardBitmap(uint32_t shard, std::string_view bitmap);

}  // namespace ridgeway
