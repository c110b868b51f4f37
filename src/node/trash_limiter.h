#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/trash_path.h"
#include "node/local_replicas.h"
#include "node/shortage_detector.h"
#include "protocol/shard.pb.h"
#include "shard/trash/purge_selection.h"
#include "shard/trash/trash_index.h"

namespace ridgeway {

inline constexpr Duration kTrashRetention = 24h;

// Chooses the trees that must leave the trash among those of which this node stores a part; see
// SelectTreesToPurge. It asks the shard that has a tree's entry to purge it, and asks again until
// that part is gone, so a lost call or a change of leader needs no handling.
class TrashLimiter {
 public:
  // A `memory_limit_bytes` of 0 means no limit.
  TrashLimiter(EventLoop& loop, const ClusterTime& time, const LocalReplicas& replicas,
               uint64_t memory_limit_bytes)
      : loop_(loop), time_(time), replicas_(replicas), memory_limit_bytes_(memory_limit_bytes) {}

  // Call this at a fixed interval, with the local replicas and MemoryAccount::free_bytes.
  void EnforceLimits(const std::vector<raft::GroupStatus>& groups, int64_t free_bytes);

  // The memory that purges would free or are freeing. 0 if that is too little to be of use.
  uint64_t purgeable_bytes() const { return purgeable_bytes_; }

  // The memory of the queued locations that wait for a delay above kMaxPromptDelay, and the part of
  // it that may exceed the node's capacity, so that creates go on meanwhile.
  uint64_t delayed_garbage_bytes() const { return delayed_garbage_bytes_; }
  uint64_t GetExemptGarbageBytes() const;
  // Adds the trash of the shards without a leader, which shares that reserve.
  uint64_t GetExemptBytes() const;

  // A snapshot with which the node's states would exceed this size must wait for a purge.
  uint64_t GetMaxStateBytes() const;

 private:
  struct RefusedSnapshot {
    ShardId shard = 0;
    uint64_t state_bytes = 0;
    uint64_t growth_bytes = 0;
  };
  struct ReplicaSurvey;

  ReplicaSurvey SurveyReplicas(const std::vector<raft::GroupStatus>& groups) const;
  void RelieveShortage(const ReplicaSurvey& survey, int64_t free_bytes);
  bool DetectStalledPurges(uint64_t trash_bytes, bool has_shortage);
  void ConfirmReplicas();
  void RequestSmallerSnapshot(const RefusedSnapshot& snapshot, uint64_t excess_bytes);
  void ObserveIncarnation(const Replica& replica);
  void SelectExpiredTrees(const Replica& replica);
  void SelectByPartitionCount(const Replica& replica);
  void SelectByRequestedSize(const Replica& replica, uint64_t max_state_bytes);
  void SelectByMemory(const std::vector<const Replica*>& replicas, uint64_t needed_bytes,
                      std::string_view reason, PurgeUrgency urgency,
                      PurgeHorizon horizon = PurgeHorizon::kPrompt);
  void SelectForCollection(const std::vector<const Replica*>& replicas, uint64_t needed_bytes,
                           PurgeUrgency urgency);
  void SelectTree(TrashId id, std::string_view reason);
  void SendRequest(ShardId shard, pb::PurgeTrashRequest request,
                   std::function<void(const pb::ShardReply&)> on_reply = nullptr);
  uint64_t GetMinPurgeBytes() const;
  uint64_t GetGarbageReserveBytes() const;

  EventLoop& loop_;
  const ClusterTime& time_;
  const LocalReplicas& replicas_;
  const uint64_t memory_limit_bytes_;
  ShortageDetector shortages_{memory_limit_bytes_};
  uint64_t purgeable_bytes_ = 0;
  uint64_t delayed_garbage_bytes_ = 0;
  uint64_t leaderless_trash_bytes_ = 0;
  uint64_t previous_trash_bytes_ = 0;
  size_t stalled_sample_count_ = 0;
  bool spares_trees_ =
      false;  // The last selection was empty only because of PurgeUrgency::kMargin.
  bool may_exceed_capacity_ = false;  // No purge makes the refused snapshot fit.
  // Each with the time at which that expires.
  std::map<ShardId, TimePoint> current_shards_;   // The local replica has caught up.
  std::map<ShardId, TimePoint> failed_shards_;    // The leader could not purge.
  std::map<TrashId, TimePoint> selection_times_;  // Of the oldest tree of each recent selection.
  // Of each recovered shard: its incarnation, and when this node first had a replica of that.
  std::map<ShardId, std::pair<uint64_t, TimePoint>> recoveries_;
  std::map<ShardId, pb::PurgeTrashRequest> unsent_requests_;
  std::set<ShardId> called_shards_;  // At most one call to each is pending.
  CallbackGuard guard_;
};

}  // namespace ridgeway
