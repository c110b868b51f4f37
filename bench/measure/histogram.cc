#include "bench/measure/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ridgeway::bench {
namespace {

constexpr uint64_t kPrecisionBits = 7;

size_t GetBucketIndex(uint64_t value) {
  const uint64_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value >> shift);
}

uint64_t GetBucketMaximum(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket >> kPrecisionBits, 1) - 1;
  return ((bucket - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::Record(Duration value, uint64_t count) {
  const size_t bucket = GetBucketIndex(std::max<int64_t>(value.count(), 0));
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  counts_[bucket] += count;
  count_ += count;
  maximum_ = std::max(maximum_, value);
}

void Histogram::Merge(const Histogram& other) {
  for (const auto& [value_ns, count] : other.GetBuckets()) Record(Duration(value_ns), count);
}

Duration Histogram::GetPercentile(double fraction) const {
  // The epsilon keeps a product such as 0.999 * 1000 from rounding up to the next rank.
  const double rank = std::max(std::ceil(fraction * static_cast<double>(count_) - 1e-6), 1.0);
  uint64_t cumulative_count = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    cumulative_count += counts_[bucket];
    if (static_cast<double>(cumulative_count) >= rank) return GetBucketValue(bucket);
  }
  return maximum_;
}

Histogram::Buckets Histogram::GetBuckets() const {
  Buckets buckets;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    if (counts_[bucket] != 0) buckets.emplace_back(GetBucketValue(bucket).count(), counts_[bucket]);
  }
  return buckets;
}

Duration Histogram::GetBucketValue(size_t bucket) const {
  return std::min(Duration(GetBucketMaximum(bucket)), maximum_);
}

}  // namespace ridgeway::bench
