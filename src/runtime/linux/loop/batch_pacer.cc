#include "runtime/linux/loop/batch_pacer.h"

#include <utility>

namespace ridgeway {
namespace {

// The arrival rate is measured over windows of this length.
constexpr Duration kWindow = 10ms;

// Batching starts above the first rate and stops below the second. One synchronous client on
// loopback stays below both.
constexpr Duration kMaxArrivalGapToStart = 100us;
constexpr Duration kMaxArrivalGapToContinue = 125us;

// A few synchronous clients slow down when their requests wait, so batching stops again at once.
// The backoff keeps such attempts to a small part of the time.
constexpr size_t kMinUsefulWindowCount = 3;
constexpr Duration kBackoff = 500ms;

}  // namespace

void BatchPacer::RecordPoll(TimePoint now) {
  poll_time_ = now;
  if (now < window_start_ + kWindow) return;
  const Duration elapsed = now - std::exchange(window_start_, now);
  const Duration max_gap =
      batching_window_count_ > 0 ? kMaxArrivalGapToContinue : kMaxArrivalGapToStart;
  const bool is_loaded = std::exchange(arrival_count_, 0) >= static_cast<size_t>(elapsed / max_gap);
  if (is_loaded && now >= backoff_end_) {
    ++batching_window_count_;
    return;
  }
  if (batching_window_count_ > 0 && batching_window_count_ < kMinUsefulWindowCount) {
    backoff_end_ = now + kBackoff;
  }
  batching_window_count_ = 0;
}

}  // namespace ridgeway
