#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "base/ids.h"
#include "namespace/entry_store.h"
#include "protocol/shard.pb.h"

namespace ridgeway {

// Estimates how much of a shard's garbage queue and candidate queue each partition's directory and
// each quota has released. Replicas may differ in it.
class GarbageAttribution {
 public:
  // A write of `owner` has queued the sequences from `first` to the end of `queue`.
  // Both ignore those that an earlier call has attributed.
  void AddRelease(ReleaseOwner owner, uint64_t first, const pb::GarbageQueueHeader& queue);
  void AddCandidates(ReleaseOwner owner, uint64_t first, const CandidateQueue& queue);

  // Assumes that collectors acknowledge the oldest locations first.
  void RemoveCollected(const pb::GarbageQueueHeader& queue);

  // A sweep has removed the oldest `candidates`, and has queued the sequences from `first` to the
  // end of `queue`. Divides those among the owners as the candidates were.
  void MoveSweptCandidates(const CandidateQueue& candidates, uint64_t first,
                           const pb::GarbageQueueHeader& queue);

  // Each counts both queues.
  uint64_t GetQueuedBytes(EntryId directory) const;
  std::map<QuotaKey, uint64_t> ListQuotaBytes() const;

  // For a snapshot, which has fewer and larger blocks.
  void SaveBlocks(pb::ShardMetadata& metadata) const;
  void RestoreBlocks(const pb::ShardMetadata& metadata);

  bool empty() const { return garbage_.blocks.empty() && candidates_.blocks.empty(); }

 private:
  using LocationCounts = absl::flat_hash_map<uint64_t, uint64_t>;  // No key is 0.

  struct Block {
    uint64_t first_sequence = 0;
    uint64_t end_sequence = 0;
    absl::btree_map<ReleaseOwner, uint64_t> counts;
  };

  using BlockList = google::protobuf::RepeatedPtrField<pb::AttributedBlock>;

  struct QueueShares {
    BlockList SaveBlocks() const;
    void RestoreBlocks(const BlockList& saved_blocks);
    void AddRange(ReleaseOwner owner, uint64_t first, uint64_t end);
    void RemoveBlocksBefore(uint64_t sequence);

    std::deque<Block> blocks;
    // The sums of all blocks.
    LocationCounts directory_counts;
    LocationCounts quota_counts;
  };

  QueueShares garbage_;
  QueueShares candidates_;
};

}  // namespace ridgeway
