#include "base/latency_histogram.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace ridgeway {

void LatencyHistogram::Record(Duration duration) {
  ++counts_[std::ranges::lower_bound(kUpperBounds, duration) - kUpperBounds.begin()];
  sum_ += duration;
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  sum_ += other.sum_;
  return *this;
}

LatencyHistogram LatencyHistogram::operator-(const LatencyHistogram& earlier) const {
  LatencyHistogram difference;
  std::ranges::transform(counts_, earlier.counts_, difference.counts_.begin(), std::minus());
  difference.sum_ = sum_ - earlier.sum_;
  return difference;
}

Duration LatencyHistogram::EstimateQuantile(double quantile) const {
  double rank = quantile * std::accumulate(counts_.begin(), counts_.end(), 0.0);
  if (rank == 0) return {};
  Duration lower_bound{};
  for (size_t index = 0; index < kUpperBounds.size(); ++index) {
    const auto count = static_cast<double>(counts_[index]);
    if (rank <= count) {
      const Duration width = kUpperBounds[index] - lower_bound;
      return lower_bound + std::chrono::round<Duration>(width * (rank / count));
    }
    rank -= count;
    lower_bound = kUpperBounds[index];
  }
  return lower_bound;
}

}  // namespace ridgeway
