#include "bench/measure/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

namespace ridgeway::bench {

template <int kPrecisionBits>
std::optional<BasicHistogram<kPrecisionBits>> BasicHistogram<kPrecisionBits>::FromData(
    const HistogramData& data) {
  BasicHistogram histogram;
  if (data.counts.empty()) return histogram;
  const size_t bucket_count = GetBucketIndex(data.maximum) + 1;
  if (data.first_bucket >= bucket_count || data.first_bucket + data.counts.size() != bucket_count) {
    return std::nullopt;
  }
  histogram.counts_.resize(data.first_bucket);
  histogram.counts_.insert(histogram.counts_.end(), data.counts.begin(), data.counts.end());
  histogram.count_ = std::accumulate(data.counts.begin(), data.counts.end(), uint64_t{0});
  histogram.maximum_ = data.maximum;
  return histogram;
}

template <int kPrecisionBits>
HistogramData BasicHistogram<kPrecisionBits>::ToData() const {
  const auto first = std::ranges::find_if(counts_, [](uint64_t count) { return count != 0; });
  return {static_cast<uint64_t>(first - counts_.begin()), {first, counts_.end()}, maximum_};
}

template <int kPrecisionBits>
void BasicHistogram<kPrecisionBits>::Record(Duration value, uint64_t count) {
  const size_t bucket = GetBucketIndex(value);
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  counts_[bucket] += count;
  count_ += count;
  maximum_ = std::max(maximum_, value);
}

template <int kPrecisionBits>
void BasicHistogram<kPrecisionBits>::Merge(const BasicHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t bucket = 0; bucket < other.counts_.size(); ++bucket) {
    counts_[bucket] += other.counts_[bucket];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

template <int kPrecisionBits>
Duration BasicHistogram<kPrecisionBits>::GetPercentile(double fraction) const {
  // The epsilon keeps a product such as 0.999 * 1000 from rounding up to the next rank.
  const double rank = std::max(std::ceil(fraction * static_cast<double>(count_) - 1e-6), 1.0);
  uint64_t cumulative_count = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    cumulative_count += counts_[bucket];
    if (static_cast<double>(cumulative_count) >= rank) return GetBucketValue(bucket);
  }
  return maximum_;
}

template <int kPrecisionBits>
Duration BasicHistogram<kPrecisionBits>::EstimateSum() const {
  Duration sum{0};
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    sum += GetBucketValue(bucket) * static_cast<int64_t>(counts_[bucket]);
  }
  return sum;
}

template <int kPrecisionBits>
size_t BasicHistogram<kPrecisionBits>::GetBucketIndex(Duration value) {
  const uint64_t value_ns = std::max<int64_t>(value.count(), 0);
  const uint64_t shift = std::bit_width(value_ns >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value_ns >> shift);
}

template <int kPrecisionBits>
Duration BasicHistogram<kPrecisionBits>::GetBucketValue(size_t bucket) const {
  const uint64_t shift = std::max<uint64_t>(bucket >> kPrecisionBits, 1) - 1;
  const uint64_t bucket_maximum_ns = ((bucket - (shift << kPrecisionBits) + 1) << shift) - 1;
  return std::min(Duration(bucket_maximum_ns), maximum_);
}

template class BasicHistogram<3>;
template class BasicHistogram<7>;

void HistogramWriter::Flush() {
  for (const Sample& sample : std::span(samples_).first(std::exchange(sample_count_, 0))) {
    sample.histogram->Record(sample.value, sample.count);
  }
}

}  // namespace ridgeway::bench
