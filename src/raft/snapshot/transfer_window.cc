#include "raft/snapshot/transfer_window.h"

#include <algorithm>
#include <cstdint>

#include "raft/snapshot/snapshot_header.h"

namespace ridgeway::raft {
namespace {

constexpr int64_t kFullBlockBytes = 128 << 10;

// The window grows while a round trip takes at most twice the shortest one, plus this time for the
// receiver's background thread.
constexpr Duration kTargetQueueDelay = 5ms;

// Whatever the round trip, the window permits one block in each kMaxBlockInterval, as long as the
// link carries the whole window within kMaxOwnQueueDelay.
constexpr Duration kMaxBlockInterval = 4ms;
constexpr Duration kMaxOwnQueueDelay = 30ms;

}  // namespace

void TransferWindow::Adjust(Duration round_trip, size_t byte_count) {
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  if (byte_count > 0) {
    max_block_time_ =
        std::min(max_block_time_, round_trip * kFullBlockBytes / static_cast<int64_t>(byte_count));
  }
  const bool is_queueing = round_trip > 2 * min_round_trip_ + kTargetQueueDelay;
  const size_t target_size = is_queueing ? GetMinSize(round_trip) : kMaxInflightSnapshotBlocks;
  if (size_ != target_size) size_ < target_size ? ++size_ : --size_;
}

// Other traffic and busy hosts lengthen round trips too, and a smaller window does not shorten
// those.
size_t TransferWindow::GetMinSize(Duration round_trip) const {
  const int64_t size =
      std::min(round_trip / kMaxBlockInterval, kMaxOwnQueueDelay / std::max(max_block_time_, 1ns));
  return std::clamp<size_t>(size, kMinSize, kMaxInflightSnapshotBlocks / 2);
}

}  // namespace ridgeway::raft
