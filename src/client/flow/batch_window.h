#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"
#include "client/calls/call.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Limits the pending items of one batch. An item's timeout runs from its start, so the items of
// many concurrent batches would otherwise become overdue and expire in the client's own queue.
//
// The window shrinks while its items are slow, down to an equal share of `shared_size_`. No batch
// waits for another, whose shard may be down.
class BatchWindow {
 public:
  // More pending lookups than this overflow the processor's cache and cost half as much again. More
  // writes only wait in the shard's queue. See journal/design/client-speed.md and
  // journal/design/bulk-load.md.
  static constexpr size_t kMaxSize = 2048;

  // `batch_count` is the number of concurrent batches with the same `is_write`, including this one.
  BatchWindow(bool is_write, size_t batch_count, Duration call_timeout, const EventLoop& loop)
      : loop_(loop),
        call_timeout_(call_timeout),
        shared_size_(is_write ? kMaxSize : 4 * kMaxSize),
        size_(GetMinSize(batch_count)),
        round_started_at_(loop.Now()) {}

  // Items start in groups, so that each shard gets enough of them at once to fill its frames.
  size_t GetGroupSize() const { return size_ / 2; }

  // Until its first round ends, a batch keeps to its current share. The shares at the starts of 100
  // batches would add up to five times `shared_size_`.
  void UpdateInitialSize(size_t batch_count) {
    if (is_first_round_) size_ = std::min(size_, GetMinSize(batch_count));
  }

  // A round ends after two groups, so it takes about as long as one item. A window that has shrunk
  // may have fewer items pending, so half of the timeout ends a round too.
  void OnItemCompleted(size_t batch_count) {
    const TimePoint now = loop_.Now();
    const Duration latency = now - round_started_at_;
    if (++completed_count_ < 2 * GetGroupSize() && latency < call_timeout_ / 2) return;
    round_started_at_ = now;
    completed_count_ = 0;
    is_first_round_ = false;
    if (latency >= call_timeout_ / 2) {
      size_ = kMaxSize;  // While a shard is down, each round takes most of the timeout.
    } else if (latency < Call::kOverdueAge / 4) {
      size_ *= 2;
    } else if (latency > Call::kOverdueAge / 2) {
      size_ /= 2;
    }
    size_ = std::clamp(size_, GetMinSize(batch_count), kMaxSize);
  }

 private:
  size_t GetMinSize(size_t batch_count) const {
    return std::clamp<size_t>(shared_size_ / batch_count, 2, kMaxSize);
  }

  const EventLoop& loop_;
  const Duration call_timeout_;
  const size_t shared_size_;
  size_t size_;
  size_t completed_count_ = 0;  // In this round.
  bool is_first_round_ = true;
  TimePoint round_started_at_;
};

}  // namespace ridgeway
