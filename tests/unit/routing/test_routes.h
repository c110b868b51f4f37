#pragma once

#include <string>

#include "routing/route_table.h"

namespace ridgeway {

inline constexpr uint64_t kTestHashSeed = 77;

inline pb::Route MakeRoute(const std::string& prefix, EntryId directory_id, ShardId shard,
                           uint64_t version = 1, HashRange range = {}) {
  pb::Route route;
  route.set_prefix(prefix);
  route.set_directory_id(directory_id);
  route.set_shard(shard);
  route.set_version(version);
  route.set_first_hash(range.first);
  route.set_last_hash(range.last);
  return route;
}

// Returns 0 if the table has no route for `key`.
inline ShardId FindShard(const RouteTable& table, const RouteKey& key) {
  return table.FindRoute(key).value_or(pb::Route()).shard();
}

}  // namespace ridgeway
