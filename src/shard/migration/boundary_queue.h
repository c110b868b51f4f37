#pragma once

#include <deque>

#include "namespace/partition.h"

namespace ridgeway {

// The changes of a migrating partition's boundaries that are not sent yet. A partition may have
// thousands of boundaries with paths of 4 KiB, which no single log entry holds.
class BoundaryQueue {
 public:
  size_t size_bytes() const { return size_bytes_; }

  // Queues the differences between `boundaries` and the argument of the previous call.
  void PushChanges(const BoundaryMap& boundaries);

  // Removes and returns the oldest changes, until they reach `target_bytes` or none is left.
  BoundaryList PopChanges(size_t target_bytes);

 private:
  BoundaryMap queued_boundaries_;
  std::deque<pb::Boundary> changes_;
  size_t size_bytes_ = 0;
};

}  // namespace ridgeway
