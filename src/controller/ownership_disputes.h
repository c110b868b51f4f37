#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "protocol/recovery.pb.h"

namespace ridgeway {

using OwnershipByShard = std::map<ShardId, pb::ShardOwnership>;

// True if an intent on any of `shards` may change the owners of the directory `path`.
bool IsOwnershipLocked(const OwnershipByShard& shards, std::string_view path);

// Returns the directories, in the order of their paths, whose boundary and partitions do not form
// one owner for each hash. Omits the locked ones. Unless `has_all_shards`, it returns only
// overlaps.
std::vector<pb::OwnershipDispute> FindOwnershipDisputes(const OwnershipByShard& shards,
                                                        bool has_all_shards);

}  // namespace ridgeway
