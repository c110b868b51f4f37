#pragma once

#include <absl/types/span.h>

#include <map>
#include <set>
#include <vector>

#include "namespace/fragment_map.h"
#include "protocol/shard.pb.h"

namespace ridgeway {

// Finds all shards that own a partition of a delegated directory's subtree, from what those shards
// report about their own partitions, boundaries and forwarding records.
class SubtreeDiscovery {
 public:
  // TakeNewShards never returns one of `skipped_shards`.
  explicit SubtreeDiscovery(const RouteList& root_hints,
                            absl::Span<const ShardId> skipped_shards = {})
      : shards_(skipped_shards.begin(), skipped_shards.end()), reply_count_(shards_.size()) {
    AddHints(root_hints);
  }

  // Does nothing for a shard that is known or skipped.
  void AddShard(ShardId shard);

  // The shards that have reported a partition.
  const std::vector<ShardId>& owners() const { return owners_; }

  // Returns the shards that have not been returned before.
  std::vector<ShardId> TakeNewShards();

  // Takes the reply of a shard that TakeNewShards returned.
  void AddReply(const pb::ShardReply& reply, bool includes_descendants = true);

  bool IsFinished() const { return reply_count_ == shards_.size(); }

  // True if the reported partitions tile the hash range of every directory in the subtree.
  bool IsComplete() const;

 private:
  void AddHints(const RouteList& hints);

  std::set<EntryId> directories_;
  std::map<EntryId, FragmentMap> partitions_;
  std::multimap<EntryId, ShardId> forwardings_;
  std::set<ShardId> shards_;
  std::vector<ShardId> new_shards_;
  std::vector<ShardId> owners_;
  size_t reply_count_ = 0;
};

}  // namespace ridgeway
