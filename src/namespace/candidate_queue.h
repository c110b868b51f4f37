#pragma once

#include <span>

#include "namespace/garbage_queue.h"

namespace ridgeway {

// The locations that a shard's shared files have released. Another file may still have them, so no
// collector gets them: a sweep drops each one, or moves it to the garbage queue. Deterministic.
//
// The methods have the contracts of GarbageQueue's. The records of both queues are in one tree.
class CandidateQueue {
 public:
  CandidateQueue() : CandidateQueue(pb::GarbageQueueState()) {}
  explicit CandidateQueue(pb::GarbageQueueState state);

  pb::GarbageQueueState SaveState() const { return queue_.SaveState(); }

  uint64_t next_sequence() const { return queue_.header().next_sequence() - kSequenceOffset; }
  uint64_t location_count() const { return queue_.header().location_count(); }
  uint64_t record_count() const { return queue_.header().record_count(); }

  void EnableRecordsByWidth() { queue_.EnableRecordsByWidth(); }
  void Push(std::span<const Location> locations, EntryTree& tree) { queue_.Push(locations, tree); }
  void Remove(uint64_t first, uint64_t end, EntryTree& tree);
  void RemoveIf(uint64_t first, uint64_t end, absl::FunctionRef<bool(uint64_t)> is_removed,
                EntryTree& tree);
  void Scan(uint64_t first, uint64_t end, const EntryTree& tree,
            GarbageQueue::RunVisitor visitor) const;

 private:
  // Separates the keys of the records from those of the garbage queue, which never gets that far.
  static constexpr uint64_t kSequenceOffset = uint64_t{1} << 62;

  uint64_t ToStoredSequence(uint64_t sequence) const;

  GarbageQueue queue_;
};

}  // namespace ridgeway
