#include "node/shortage_detector.h"

#include <algorithm>

namespace ridgeway {
namespace {

// Free memory, in percent of the limit. The gap to the target absorbs the error of size estimates.
constexpr int64_t kStartPercent = 1;
constexpr int64_t kContinuePercent = 2;
constexpr int64_t kTargetPercent = 3;

}  // namespace

uint64_t ShortageDetector::AddSample(const Sample& sample) {
  int64_t capacity_bytes = sample.state_bytes + sample.free_bytes;
  is_near_shortage_ = capacity_bytes - sample.required_bytes < kTargetPercent * percent_bytes_;
  // The allocator or a pinned copy may keep what the state has freed. If the state cannot reuse it,
  // `free_bytes` reaches 0.
  if (is_near_shortage_ && sample.free_bytes > 0 && !window_.empty()) {
    peak_state_bytes_ = std::max(peak_state_bytes_, sample.state_bytes);
    capacity_bytes = std::clamp(window_.back().capacity_bytes, capacity_bytes,
                                peak_state_bytes_ + sample.free_bytes);
  } else {
    peak_state_bytes_ = sample.state_bytes;
  }
  window_.push_back({capacity_bytes, sample.required_bytes});
  if (window_.size() <= kWindowSize) return 0;
  window_.pop_front();

  const int64_t max_capacity_bytes = GetCapacityBytes();
  const bool has_lasted = std::ranges::all_of(window_, [&](const Record& record) {
    return max_capacity_bytes - record.required_bytes < kStartPercent * percent_bytes_;
  });
  const int64_t spare_bytes = max_capacity_bytes - sample.required_bytes;
  if (remaining_active_count_ > 0) --remaining_active_count_;
  const bool continues =
      remaining_active_count_ > 0 && spare_bytes < kContinuePercent * percent_bytes_;
  if (!has_lasted && !continues) return 0;
  remaining_active_count_ = kWindowSize;
  return kTargetPercent * percent_bytes_ - spare_bytes;
}

int64_t ShortageDetector::GetCapacityBytes() const {
  int64_t capacity_bytes = 0;
  for (const Record& record : window_) {
    capacity_bytes = std::max(capacity_bytes, record.capacity_bytes);
  }
  return capacity_bytes;
}

}  // namespace ridgeway
