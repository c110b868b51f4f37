#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace ridgeway {

// Sums the CPU time of whichever of a node's threads was the busiest in each interval, since one
// saturated thread is a full node. Background threads count as part of the I/O thread, or of the
// event loop if `thread_count` is 1.
class BusiestThreadClock {
 public:
  explicit BusiestThreadClock(uint32_t thread_count) : thread_count_(thread_count) {}

  // Takes the totals since the start of the process, and returns the sum. `loop_time` is 0 if the
  // kernel does not count it, and both threads are then taken to be equally busy.
  Duration Update(Duration process_time, Duration loop_time) {
    if (thread_count_ == 1 || loop_time == 0ns) return process_time / thread_count_;
    const Duration process_increase = process_time - std::exchange(process_time_, process_time);
    const Duration loop_increase = loop_time - std::exchange(loop_time_, loop_time);
    return total_time_ += std::max(loop_increase, process_increase - loop_increase);
  }

 private:
  const uint32_t thread_count_;
  Duration process_time_{};
  Duration loop_time_{};
  Duration total_time_{};
};

}  // namespace ridgeway
