#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "recovery/cluster_access.h"

namespace ridgeway::recovery {

// A consistent cut of the online shards. The offline shards need none: only repairs change them.
class InventoryCut {
 public:
  // Fails with unavailable unless every shard has a leader.
  static Result<std::unique_ptr<InventoryCut>> Begin(ClusterAccess& cluster);

  // Releases the cut on the replicas.
  ~InventoryCut();

  ShardId shard_count() const { return status_.shards_size(); }
  const std::set<ShardId>& offline_shards() const { return offline_shards_; }

  // Asks the leaders in parallel, and returns their inventories in the order of `requests`.
  Result<std::vector<pb::ShardInventory>> ReadInventories(
      std::map<ShardId, pb::InventoryRequest> requests);

 private:
  InventoryCut(ClusterAccess& cluster, pb::StatusReply status)
      : cluster_(cluster), status_(std::move(status)) {}

  // As ReadInventories, but with one page of each shard's ids.
  Result<std::vector<pb::ShardInventory>> ReadPages(
      std::map<ShardId, pb::InventoryRequest> requests);
  Status PinOnlineShards(const std::vector<ShardId>& online_shards);
  ControlCall MakeCall(ShardId shard, NodeId node) const;

  ClusterAccess& cluster_;
  const pb::StatusReply status_;
  std::set<ShardId> offline_shards_;
  std::map<ShardId, uint64_t> cut_ids_;  // 0 for an offline shard.
};

}  // namespace ridgeway::recovery
