#include "shard/serving/log_window.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr int kSamplesPerProbe = 3;
// Below 1, so that a base latency that is too high falls.
constexpr double kProbeGain = 0.8;

uint64_t ClampLimit(double bytes) {
  return static_cast<uint64_t>(
      std::clamp<double>(bytes, LogWindow::kMinBytes, LogWindow::kMaxBytes));
}

// An estimate that is too low starves the log, so it rises at once and falls over a few samples.
template <typename Value>
void UpdateEstimate(Value& estimate, Value sample) {
  estimate = std::max(sample, estimate + (sample - estimate) / 4);
}

}  // namespace

Duration LogWindow::GetLatency(TimePoint now) const {
  return sample_end_offset_ == kNoSample ? last_latency_
                                         : std::max(last_latency_, now - sample_start_);
}

void LogWindow::StartSample(uint64_t bytes) {
  sample_end_offset_ = proposed_bytes_ + bytes;
  sample_start_ = loop_.Now();
  is_base_sample_ = GetUnappliedBytes() <= ClampLimit(GetPipelineBytes());
  current_limit_bytes_ = limit_bytes_;
}

void LogWindow::FinishSample() {
  const TimePoint now = loop_.Now();
  sample_end_offset_ = kNoSample;
  last_latency_ = now - sample_start_;
  if (is_base_sample_) UpdateEstimate(base_latency_, last_latency_);
  if (now == last_sample_end_) return;

  const double rate =
      static_cast<double>(applied_bytes_ - last_applied_bytes_) / ToSeconds(now - last_sample_end_);
  last_sample_end_ = now;
  last_applied_bytes_ = applied_bytes_;
  UpdateEstimate(bytes_per_second_, rate);
  limit_bytes_ = ClampLimit(2 * GetPipelineBytes());

  // A window that stays full yields no base sample, so a latency that has risen would look like a
  // queue. A probe lets the log drain before the next sample.
  const bool lacks_base_sample = std::exchange(was_full_, false) && !is_base_sample_;
  full_sample_count_ = lacks_base_sample ? full_sample_count_ + 1 : 0;
  current_limit_bytes_ = full_sample_count_ < kSamplesPerProbe
                             ? limit_bytes_
                             : ClampLimit(kProbeGain * GetPipelineBytes());
}

}  // namespace ridgeway
