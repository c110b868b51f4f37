#pragma once

#include <cstdint>
#include <random>

#include "base/time.h"

namespace ridgeway::simulation {

// Gives the same values for a seed with every standard library, which the standard distributions
// do not.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t Generate() { return engine_(); }

  // Uniform in [0, limit). Requires `limit` > 0.
  uint64_t GenerateBelow(uint64_t limit) { return Generate() % limit; }

  // Uniform in [minimum, maximum].
  uint64_t GenerateBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + GenerateBelow(maximum - minimum + 1);
  }
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return minimum + Duration(GenerateBelow((maximum - minimum).count() + 1));
  }

  // Returns true with the given probability.
  bool GenerateBool(double probability) {
    return probability > 0 && static_cast<double>(Generate() >> 11) * 0x1p-53 < probability;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace ridgeway::simulation
