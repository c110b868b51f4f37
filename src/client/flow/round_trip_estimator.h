#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// The estimator of RFC 6298, and an estimate of the 99th percentile.
class RoundTripEstimator {
 public:
  void AddSample(Duration round_trip) {
    const auto sample_ns = static_cast<float>(round_trip.count());
    if (!HasSample()) {
      mean_ns_ = sample_ns;
      deviation_ns_ = sample_ns / 2;
      return;
    }
    // One increase balances 99 decreases.
    p99_ratio_ *= sample_ns > p99_ratio_ * mean_ns_ ? 1.3F : 0.99735F;
    p99_ratio_ = std::clamp(p99_ratio_, kMinP99Ratio, kMaxP99Ratio);
    deviation_ns_ += (std::abs(sample_ns - mean_ns_) - deviation_ns_) / 4;
    mean_ns_ += (sample_ns - mean_ns_) / 8;
  }

  bool HasSample() const { return mean_ns_ != 0; }

  Duration GetMean() const { return Duration(static_cast<int64_t>(mean_ns_)); }

  // Returns a duration that few round trips exceed.
  Duration GetUpperBound() const {
    return Duration(static_cast<int64_t>(mean_ns_ + std::max(4 * deviation_ns_, mean_ns_)));
  }

  // A multiple of the mean, so that it falls within a few samples when a queue has drained.
  Duration GetP99() const { return Duration(static_cast<int64_t>(p99_ratio_ * mean_ns_)); }

 private:
  static constexpr float kMinP99Ratio = 2;
  static constexpr float kMaxP99Ratio = 8;

  float mean_ns_ = 0;
  float deviation_ns_ = 0;
  float p99_ratio_ = kMinP99Ratio;
};

}  // namespace ridgeway
