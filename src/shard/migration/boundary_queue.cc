#include "shard/migration/boundary_queue.h"

namespace ridgeway {

void BoundaryQueue::PushChanges(const BoundaryMap& boundaries) {
  BoundaryList changes = DiffBoundaries(queued_boundaries_, boundaries);
  ApplyBoundaryChanges(changes, queued_boundaries_);
  for (pb::Boundary& change : changes) {
    size_bytes_ += change.ByteSizeLong();
    changes_.push_back(std::move(change));
  }
}

BoundaryList BoundaryQueue::PopChanges(size_t target_bytes) {
  BoundaryList changes;
  for (const size_t initial_bytes = size_bytes_;
       !changes_.empty() && initial_bytes - size_bytes_ < target_bytes; changes_.pop_front()) {
    size_bytes_ -= changes_.front().ByteSizeLong();
    changes.Add(std::move(changes_.front()));
  }
  return changes;
}

}  // namespace ridgeway
