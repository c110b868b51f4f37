#include "shard/serving/log_window.h"

#include <algorithm>

namespace ridgeway {
namespace {

// Both estimates follow about this many samples.
constexpr int kSmoothingSampleCount = 4;

}  // namespace

Duration LogWindow::GetLatency(TimePoint now) const {
  return sample_end_offset_ == kNoSample ? last_latency_
                                         : std::max(last_latency_, now - sample_start_);
}

void LogWindow::StartSample(uint64_t bytes) {
  sample_end_offset_ = proposed_bytes_ + bytes;
  sample_start_ = loop_.Now();
  // Half of the limit is what the log holds without a queue. At kMinBytes every sample counts, so
  // the limit recovers from a base latency that has become too low.
  is_base_sample_ = GetUnappliedBytes() <= std::max(kMinBytes, limit_bytes_ / 2);
}

void LogWindow::FinishSample() {
  const TimePoint now = loop_.Now();
  sample_end_offset_ = kNoSample;
  last_latency_ = now - sample_start_;
  if (base_latency_ == Duration::zero()) base_latency_ = last_latency_;
  if (is_base_sample_) base_latency_ += (last_latency_ - base_latency_) / kSmoothingSampleCount;
  if (now == last_sample_end_) return;

  const double rate =
      static_cast<double>(applied_bytes_ - last_applied_bytes_) / ToSeconds(now - last_sample_end_);
  last_sample_end_ = now;
  last_applied_bytes_ = applied_bytes_;
  bytes_per_second_ =
      std::max(rate, bytes_per_second_ + (rate - bytes_per_second_) / kSmoothingSampleCount);
  limit_bytes_ = static_cast<uint64_t>(
      std::clamp<double>(2 * bytes_per_second_ * ToSeconds(base_latency_), kMinBytes, kMaxBytes));
}

}  // namespace ridgeway
