#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace ridgeway::bench {

// A mergeable log-linear histogram of durations. A percentile is never below the true value, and
// at most 0.8% above it.
class Histogram {
 public:
  // Pairs of a duration in nanoseconds and its count. Recording them restores the histogram.
  using Buckets = std::vector<std::pair<int64_t, uint64_t>>;

  // A negative `value` counts as zero.
  void Record(Duration value, uint64_t count = 1);
  void Merge(const Histogram& other);

  uint64_t count() const { return count_; }
  Duration maximum() const { return maximum_; }

  // The smallest value that at least `fraction` of the samples do not exceed. Zero if empty.
  Duration GetPercentile(double fraction) const;

  Buckets GetBuckets() const;

 private:
  Duration GetBucketValue(size_t bucket) const;

  std::vector<uint64_t> counts_;
  uint64_t count_ = 0;
  Duration maximum_{0};
};

}  // namespace ridgeway::bench
