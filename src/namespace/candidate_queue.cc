#include "namespace/candidate_queue.h"

#include <algorithm>

namespace ridgeway {

CandidateQueue::CandidateQueue(pb::GarbageQueueState state) {
  if (!state.has_header()) state.mutable_header()->set_next_sequence(kSequenceOffset);
  queue_ = GarbageQueue(state);
}

uint64_t CandidateQueue::ToStoredSequence(uint64_t sequence) const {
  return kSequenceOffset + std::min(sequence, next_sequence());
}

void CandidateQueue::Remove(uint64_t first, uint64_t end, EntryTree& tree) {
  queue_.Remove(ToStoredSequence(first), ToStoredSequence(end), tree);
}

void CandidateQueue::RemoveIf(uint64_t first, uint64_t end,
                              absl::FunctionRef<bool(uint64_t)> is_removed, EntryTree& tree) {
  queue_.RemoveIf(
      ToStoredSequence(first), ToStoredSequence(end),
      [&](uint64_t sequence) { return is_removed(sequence - kSequenceOffset); }, tree);
}

void CandidateQueue::Scan(uint64_t first, uint64_t end, const EntryTree& tree,
                          GarbageQueue::RunVisitor visitor) const {
  queue_.Scan(ToStoredSequence(first), ToStoredSequence(end), tree,
              [&](uint64_t sequence, std::span<const Location> locations) {
                return visitor(sequence - kSequenceOffset, locations);
              });
}

}  // namespace ridgeway
