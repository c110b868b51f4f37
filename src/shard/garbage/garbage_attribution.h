#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/ids.h"
#include "protocol/garbage.pb.h"

namespace ridgeway {

// Estimates how much of a shard's garbage queue each partition's directory has released. It is not
// replicated, and covers only the writes that this replica has applied.
class GarbageAttribution {
 public:
  // A write below `directory` has queued the sequences from `first` to the end of `queue`.
  // Ignores those that an earlier call has attributed.
  void AddRelease(EntryId directory, uint64_t first, const pb::GarbageQueueHeader& queue);

  // Assumes that collectors acknowledge the oldest locations first.
  void RemoveCollected(const pb::GarbageQueueHeader& queue);

  uint64_t GetQueuedBytes(EntryId directory) const;
  bool empty() const { return counts_.empty(); }

 private:
  using LocationCounts = absl::flat_hash_map<EntryId, uint64_t>;

  struct Block {
    uint64_t first_sequence = 0;
    uint64_t end_sequence = 0;
    LocationCounts counts;
  };

  std::deque<Block> blocks_;
  LocationCounts counts_;  // The sum of all blocks.
};

}  // namespace ridgeway
