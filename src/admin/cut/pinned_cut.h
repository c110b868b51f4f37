#pragma once

#include <functional>
#include <string>

#include "admin/session.h"
#include "base/ids.h"

namespace ridgeway {

inline bool IsShardServing(const pb::GroupStatus& shard) {
  return shard.leader() != kNoNode && !shard.summary().is_offline();
}

using ShardFilter = std::function<bool(const pb::GroupStatus&)>;

// Where the parts of a cut are. The replicas drop them unless a ClusterCut reads them soon.
struct PinnedCut {
  uint64_t cluster_id = 0;  // Unknown for a subtree.
  std::string subtree_path = "/";
  // By id. A skipped shard has no replicas, and a replica whose node is down has no address.
  pb::BeginScanReply shards;
  uint64_t scan_token = 0;    // See pb::SubtreeIntent.
  std::string change_cursor;  // Only from PinAllShards, if the feed is on and no shard is skipped.
};

// Needs the admin role. Fails with unavailable unless every shard serves. With `is_selected`, it
// skips the other shards, and also accepts a selected one that is offline.
Result<PinnedCut> PinAllShards(Session& session, const ShardFilter& is_selected);

// Needs only a read grant for `subtree_path`, from feature version 6 on. See pb::BeginScanRequest.
Result<PinnedCut> PinSubtree(Session& session, const std::string& subtree_path,
                             bool includes_trash);

}  // namespace ridgeway
