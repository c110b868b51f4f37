#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/ids.h"
#include "protocol/garbage.pb.h"

namespace ridgeway {

class CandidateQueue;

// Estimates how much of a shard's garbage queue and candidate queue each partition's directory has
// released. It is not replicated, and covers only the writes that this replica has applied.
class GarbageAttribution {
 public:
  // A write below `directory` has queued the sequences from `first` to the end of `queue`.
  // Both ignore those that an earlier call has attributed.
  void AddRelease(EntryId directory, uint64_t first, const pb::GarbageQueueHeader& queue);
  void AddCandidates(EntryId directory, uint64_t first, const CandidateQueue& queue);

  // Assumes that collectors acknowledge the oldest locations first.
  void RemoveCollected(const pb::GarbageQueueHeader& queue);

  // A sweep has removed the oldest `candidates`, and has queued the sequences from `first` to the
  // end of `queue`. Divides those among the directories as the candidates were.
  void MoveSweptCandidates(const CandidateQueue& candidates, uint64_t first,
                           const pb::GarbageQueueHeader& queue);

  uint64_t GetQueuedBytes(EntryId directory) const;  // In both queues.
  bool empty() const { return garbage_.counts.empty() && candidates_.counts.empty(); }

 private:
  using LocationCounts = absl::flat_hash_map<EntryId, uint64_t>;

  struct Block {
    uint64_t first_sequence = 0;
    uint64_t end_sequence = 0;
    LocationCounts counts;
  };

  struct QueueShares {
    void AddRange(EntryId directory, uint64_t first, uint64_t end);
    void RemoveBlocksBefore(uint64_t sequence);
    uint64_t GetLocationCount(EntryId directory) const;

    std::deque<Block> blocks;
    LocationCounts counts;  // The sum of all blocks.
  };

  QueueShares garbage_;
  QueueShares candidates_;
};

}  // namespace ridgeway
