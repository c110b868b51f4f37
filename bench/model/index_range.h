#pragma once

#include <cstdint>

namespace ridgeway::bench {

// The indexes [begin, end).
struct IndexRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t size() const { return end - begin; }

  // Maps `part`, a subrange of [0, total), proportionally onto this range. Adjacent parts give
  // adjacent results.
  IndexRange Scale(IndexRange part, uint64_t total) const {
    const auto scale = [&](uint64_t index) {
      return begin + static_cast<uint64_t>(static_cast<__uint128_t>(size()) * index / total);
    };
    return {scale(part.begin), scale(part.end)};
  }

  // Returns part `index` of `count` nearly equal parts.
  IndexRange GetPart(uint64_t index, uint64_t count) const {
    return Scale({index, index + 1}, count);
  }
};

}  // namespace ridgeway::bench
