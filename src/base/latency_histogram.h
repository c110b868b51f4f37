#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace ridgeway {

// Counts durations in fixed buckets, for monitoring.
class LatencyHistogram {
 public:
  // Inclusive. A last bucket holds the longer durations.
  static constexpr std::array<Duration, 16> kUpperBounds = {
      50us, 100us, 200us, 500us, 1ms, 2ms, 5ms, 10ms, 20ms, 50ms, 100ms, 200ms, 500ms, 1s, 2s, 5s};
  using Counts = std::array<uint64_t, kUpperBounds.size() + 1>;

  void Record(Duration duration);

  LatencyHistogram& operator+=(const LatencyHistogram& other);

  // Returns what was recorded since this histogram was equal to `earlier`.
  LatencyHistogram operator-(const LatencyHistogram& earlier) const;

  // Interpolates linearly inside a bucket, and stops at the last bound. Zero if nothing was
  // recorded.
  Duration EstimateQuantile(double quantile) const;

  const Counts& counts() const { return counts_; }
  Duration sum() const { return sum_; }

 private:
  Counts counts_{};
  Duration sum_{};
};

}  // namespace ridgeway
