#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace ridgeway::bench {

// The form of a histogram in a result file.
struct HistogramData {
  uint64_t first_bucket = 0;
  std::vector<uint64_t> counts;  // From `first_bucket` to the bucket of `maximum`.
  Duration maximum{0};
};

// A mergeable log-linear histogram of durations. A percentile is never below the true value, and
// exceeds it by a fraction of at most 2^-kPrecisionBits.
template <int kPrecisionBits>
class BasicHistogram {
 public:
  // Returns nullopt unless the last count of `data` is in the bucket of its maximum.
  static std::optional<BasicHistogram> FromData(const HistogramData& data);
  HistogramData ToData() const;

  // A negative `value` counts as zero.
  void Record(Duration value, uint64_t count = 1);
  void Merge(const BasicHistogram& other);

  uint64_t count() const { return count_; }
  Duration maximum() const { return maximum_; }

  // The smallest value that at least `fraction` of the samples do not exceed. Zero if empty.
  Duration GetPercentile(double fraction) const;

  // The sum of the samples, with the error of a percentile.
  Duration EstimateSum() const;

 private:
  static size_t GetBucketIndex(Duration value);
  Duration GetBucketValue(size_t bucket) const;

  std::vector<uint64_t> counts_;
  uint64_t count_ = 0;
  Duration maximum_{0};
};

using Histogram = BasicHistogram<7>;        // At most 0.8% above the true value.
using CoarseHistogram = BasicHistogram<3>;  // At most 12.5% above it, in a sixteenth of the memory.

// Delays calls of Histogram::Record. Between two requests a histogram leaves the CPU's caches, and
// the misses of a batch overlap.
class HistogramWriter {
 public:
  // `histogram` must stay at its address until Flush.
  void Record(Histogram& histogram, Duration value, uint64_t count = 1) {
    samples_[sample_count_++] = {&histogram, value, count};
    if (sample_count_ == samples_.size()) Flush();
  }

  void Flush();

 private:
  struct Sample {
    Histogram* histogram = nullptr;
    Duration value{};
    uint64_t count = 0;
  };

  std::array<Sample, 128> samples_;
  size_t sample_count_ = 0;
};

}  // namespace ridgeway::bench
