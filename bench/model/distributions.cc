#include "bench/model/distributions.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace ridgeway::bench {
namespace {

constexpr double kZipfExponent = 0.99;

std::vector<double> ComputeZipfWeights(uint64_t rank_count) {
  std::vector<double> weights(rank_count);
  for (uint64_t rank = 0; rank < rank_count; ++rank) {
    weights[rank] = std::pow(static_cast<double>(rank + 1), -kZipfExponent);
  }
  return weights;
}

}  // namespace

double BoundedPareto::Generate(Random& random) const {
  const double tail = std::pow(minimum / maximum, exponent);
  return minimum * std::pow(std::lerp(tail, 1.0, random.GenerateFraction()), -1 / exponent);
}

double BoundedPareto::ComputeMean() const {
  const double tail = std::pow(minimum / maximum, exponent);
  return exponent / (1 - exponent) * (maximum * tail - minimum) / (1 - tail);
}

ZipfSampler::ZipfSampler(IndexRange range, uint64_t key)
    : range_(range),
      indexes_by_rank_(range.size(), key),
      ranks_(ComputeZipfWeights(range.size())) {}

EpochSampler::EpochSampler(IndexRange range, uint64_t key, IndexRange part, uint64_t total)
    : range_(range),
      key_(key),
      positions_(IndexRange{0, range.size()}.Scale(part, total)),
      position_(positions_.begin),
      order_(range.size(), key) {
  // A range with fewer indexes than there are processes leaves some parts empty.
  positions_.end = std::max(positions_.end, positions_.begin + 1);
}

uint64_t EpochSampler::Generate() {
  if (position_ == positions_.end) {
    position_ = positions_.begin;
    key_ = DeriveKey(key_, 0);
    order_ = Permutation(range_.size(), key_);
  }
  return range_.begin + order_.Map(position_++);
}

}  // namespace ridgeway::bench
