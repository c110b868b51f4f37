#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// The estimator of RFC 6298.
class RoundTripEstimator {
 public:
  void AddSample(Duration round_trip) {
    const auto sample_ns = static_cast<float>(round_trip.count());
    if (!HasSample()) {
      mean_ns_ = sample_ns;
      deviation_ns_ = sample_ns / 2;
      return;
    }
    deviation_ns_ += (std::abs(sample_ns - mean_ns_) - deviation_ns_) / 4;
    mean_ns_ += (sample_ns - mean_ns_) / 8;
  }

  bool HasSample() const { return mean_ns_ != 0; }

  // Returns a duration that few round trips exceed.
  Duration GetUpperBound() const {
    return Duration(static_cast<int64_t>(mean_ns_ + std::max(4 * deviation_ns_, mean_ns_)));
  }

 private:
  float mean_ns_ = 0;
  float deviation_ns_ = 0;
};

}  // namespace ridgeway
