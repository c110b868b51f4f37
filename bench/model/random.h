#pragma once

#include <bit>
#include <cstdint>
#include <limits>

// The standard distributions differ between library versions. These do not, so every machine
// derives the same namespace from one seed.
namespace ridgeway::bench {

// The SplitMix64 finalizer: a bijection whose output bits all depend on every input bit.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// For each `key`, a bijection of `value`.
constexpr uint64_t DeriveKey(uint64_t key, uint64_t value) {
  return MixBits(MixBits(key) + (value + 1) * 0x9e3779b97f4a7c15);
}

// A counter-based UniformRandomBitGenerator.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : seed_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return DeriveKey(seed_, counter_++); }

  // Uniform in [0, limit).
  uint64_t GenerateBelow(uint64_t limit) {
    return static_cast<uint64_t>((static_cast<__uint128_t>((*this)()) * limit) >> 64);
  }

  // Uniform in (0, 1].
  double GenerateFraction() { return static_cast<double>(((*this)() >> 11) + 1) * 0x1p-53; }

  bool GenerateChance(double probability) { return GenerateFraction() <= probability; }

 private:
  uint64_t seed_;
  uint64_t counter_ = 0;
};

// A pseudorandom permutation of [0, size) in constant memory. `size` must be positive.
class Permutation {
 public:
  Permutation(uint64_t size, uint64_t key)
      : size_(size), mask_(std::bit_ceil(size) - 1), shift_(std::bit_width(mask_) / 2 + 1) {
    for (int round = 0; round < kRoundCount; ++round) keys_[round] = DeriveKey(key, round);
  }

  uint64_t Map(uint64_t index) const {
    // Each round is a bijection of [0, mask_]. Cycle walking restricts it to [0, size_).
    do {
      for (const uint64_t key : keys_) {
        index = (index * (key | 1) + (key >> 32)) & mask_;
        index ^= index >> shift_;
      }
    } while (index >= size_);
    return index;
  }

 private:
  static constexpr int kRoundCount = 3;

  uint64_t size_;
  uint64_t mask_;
  uint64_t shift_;
  uint64_t keys_[kRoundCount];
};

}  // namespace ridgeway::bench
