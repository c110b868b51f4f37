#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstddef>
#include <mutex>

#include "base/time.h"

namespace ridgeway {

// Limits how many threads of an import run a batch at once. An item's timeout includes its wait for
// the other batches, and a shard serves overdue items last, so a slow shard needs fewer batches.
class BatchLimiter {
 public:
  BatchLimiter(size_t max_batch_count, Duration call_timeout)
      : max_batch_count_(max_batch_count), call_timeout_(call_timeout) {}

  // Blocks until another batch may run.
  void StartBatch() {
    std::unique_lock lock(mutex_);
    batch_finished_.wait(lock, [this] { return running_count_ < limit_; });
    ++running_count_;
  }

  void FinishBatch(Duration duration) {
    const std::lock_guard lock(mutex_);
    --running_count_;
    // While a shard is down, each of its batches takes the whole timeout at any limit.
    const bool is_slow = duration > call_timeout_ / 4 && duration < call_timeout_;
    limit_ = std::clamp<size_t>(is_slow ? limit_ / 2 : limit_ + 1, 1, max_batch_count_);
    batch_finished_.notify_all();
  }

  size_t GetLimit() const {
    const std::lock_guard lock(mutex_);
    return limit_;
  }

 private:
  const size_t max_batch_count_;
  const Duration call_timeout_;
  mutable std::mutex mutex_;
  std::condition_variable batch_finished_;
  size_t limit_ = 1;
  size_t running_count_ = 0;
};

}  // namespace ridgeway
