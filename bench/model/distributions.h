#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <cstdint>

#include "bench/model/index_range.h"
#include "bench/model/random.h"

namespace ridgeway::bench {

// A Pareto distribution that is truncated to [minimum, maximum]. `exponent` is not 1.
struct BoundedPareto {
  double exponent = 0;
  double minimum = 0;
  double maximum = 0;

  double Generate(Random& random) const;
  double ComputeMean() const;
};

// Zipf 0.99 over a range. Equal keys give equal popularity ranks in every process.
class ZipfSampler {
 public:
  ZipfSampler(IndexRange range, uint64_t key);

  // Reassigns the ranks, which moves the hot set.
  void Reshuffle(uint64_t key) { indexes_by_rank_ = Permutation(range_.size(), key); }

  uint64_t Generate(Random& random) const {
    return range_.begin + indexes_by_rank_.Map(ranks_(random));
  }

 private:
  IndexRange range_;
  Permutation indexes_by_rank_;
  boost::random::discrete_distribution<uint32_t> ranks_;
};

// One process's part of repeated passes over a range, each in a new random order. Samplers with
// one key and with parts that tile [0, total) together return each index once in each pass.
class EpochSampler {
 public:
  EpochSampler(IndexRange range, uint64_t key, IndexRange part, uint64_t total);

  uint64_t Generate();

 private:
  IndexRange range_;
  uint64_t key_;
  IndexRange positions_;
  uint64_t position_;
  Permutation order_;
};

}  // namespace ridgeway::bench
