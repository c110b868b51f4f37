#pragma once

#include <cstddef>

#include "base/time.h"

namespace ridgeway::raft {

// The number of unacknowledged blocks that a snapshot transfer may have. It shrinks while the
// round trips are long, but only as far as the transfer's own blocks can be their cause.
class TransferWindow {
 public:
  // One block travels while the other is acknowledged.
  static constexpr size_t kMinSize = 2;

  size_t GetSize() const { return size_; }

  // Records the acknowledgement of a block of `byte_count` bytes.
  void Adjust(Duration round_trip, size_t byte_count);

 private:
  size_t GetMinSize(Duration round_trip) const;

  size_t size_ = kMinSize;
  Duration min_round_trip_ = Duration::max();
  Duration max_block_time_ =
      Duration::max();  // The link carries a full block in at most this time.
};

}  // namespace ridgeway::raft
