#pragma once

#include "base/hash_range_map.h"
#include "routing/packed_routes.h"

namespace ridgeway {

// The routes of one directory.
using FragmentList = HashRangeMap<CompactRoute>;

// Compares everything but the ranges.
inline bool HaveSameOwner(const CompactRoute& left, const CompactRoute& right) {
  return left.directory_id == right.directory_id && left.version == right.version &&
         left.shard == right.shard;
}

}  // namespace ridgeway
