#pragma once

#include <map>
#include <set>

#include "base/trash_path.h"
#include "node/local_replicas.h"
#include "protocol/shard.pb.h"

namespace ridgeway {

inline constexpr Duration kTrashRetention = 24h;

// Chooses the trees that must leave the trash, oldest first, among those of which this node stores
// a part. It asks the shard that has a tree's entry to purge it, and asks again until that part is
// gone, so a lost call or a change of leader needs no handling.
class TrashLimiter {
 public:
  // A `memory_limit_bytes` of 0 means no limit.
  TrashLimiter(const LocalReplicas& replicas, uint64_t memory_limit_bytes)
      : replicas_(replicas), memory_limit_bytes_(memory_limit_bytes) {}

  // Call this at a fixed interval, with the node's current budget.
  void EnforceLimits(const MemoryBudget& budget);

  // True from the time when a lack of memory starts to empty the trash until its entries are freed.
  bool is_freeing_memory() const { return is_freeing_memory_; }

 private:
  void SelectExpiredTrees(const Replica& replica);
  void SelectByPartitionCount(const Replica& replica);
  void SelectByMemory(const std::vector<Replica*>& replicas, uint64_t max_bytes,
                      std::string_view reason);
  void SelectTree(TrashId id, std::string_view reason);
  void SendRequests();

  const LocalReplicas& replicas_;
  const uint64_t memory_limit_bytes_;
  bool is_freeing_memory_ = false;
  std::map<ShardId, pb::ShardRequest> unsent_requests_;
  std::set<ShardId> called_shards_;  // At most one call to each is pending.
  CallbackGuard guard_;
};

}  // namespace ridgeway
