#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "namespace/fragment_map.h"
#include "protocol/recovery.pb.h"

namespace ridgeway::recovery {

// One shard's partition. Those of offline shards may overlap others.
struct PartitionCopy {
  const pb::Partition* partition = nullptr;
  bool is_offline = false;
  bool is_empty = false;

  const pb::Route& route() const { return partition->route(); }
  ShardId shard() const { return route().shard(); }
};

// The delegated entry of a directory.
struct ParentLink {
  const PartitionCopy* parent = nullptr;
  const pb::Boundary* boundary = nullptr;
  const pb::ShardInventory::DelegatedDirectory* entry = nullptr;

  std::string GetPath() const;
  pb::EntryAddress GetAddress() const;
};

// A directory at which partitions start. In a valid tree, its copies tile the hash range, and it
// has one link unless it is a root.
struct BoundaryDirectory {
  EntryId id = 0;
  std::vector<const PartitionCopy*> copies;  // Online ones first, then by descending version.
  std::vector<ParentLink> links;             // An online one first.

  bool HasOnlineCopy() const { return !copies.empty() && !copies[0]->is_offline; }
  bool HasOnlineLink() const { return !links.empty() && !links[0].parent->is_offline; }

  // The id, key and modification time, from an online shard if one has them.
  pb::ShardInventory::DelegatedDirectory GetEntry() const;

  // Requires that the copies do not overlap.
  FragmentMap GetFragments() const;
};

// The partitions and boundaries of all shards, by directory. The online shards are current; an
// offline one describes an earlier time.
class PartitionGraph {
 public:
  explicit PartitionGraph(std::vector<pb::ShardInventory> inventories);
  PartitionGraph(const PartitionGraph&) = delete;
  PartitionGraph& operator=(const PartitionGraph&) = delete;

  const std::vector<pb::ShardInventory>& inventories() const { return inventories_; }
  const std::map<EntryId, BoundaryDirectory>& directories() const { return directories_; }
  uint64_t hash_seed() const { return inventories_.front().hash_seed(); }

  bool IsOffline(ShardId shard) const;

 private:
  void AddShard(const pb::ShardInventory& inventory);

  const std::vector<pb::ShardInventory> inventories_;  // By shard, from kFirstShard.
  std::deque<PartitionCopy> copies_;
  std::map<EntryId, BoundaryDirectory> directories_;
};

// Returns the parts of `range` that `fragments` does not cover.
std::vector<HashRange> FindGaps(const FragmentMap& fragments, HashRange range = {});

}  // namespace ridgeway::recovery
