#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace ridgeway {

// A set of uniform 64-bit hashes with 0.002% false positives. Each hash sets one bit in each word
// of one cache line, so a probe has at most one cache miss, which Prefetch can hide.
class BlockedBloomFilter {
 public:
  static constexpr uint64_t kBytesPerHash = 4;

  // More than `hash_count` hashes only raise the rate of false positives.
  explicit BlockedBloomFilter(uint64_t hash_count = 0)
      : blocks_(hash_count * kBytesPerHash / sizeof(Block) + 1) {}

  uint64_t GetBytes() const { return blocks_.size() * sizeof(Block); }

  void Prefetch(uint64_t hash) const { PrefetchLine(&blocks_[GetBlockIndex(hash)]); }

  void Add(uint64_t hash) {
    for (uint64_t indexes = GetBitIndexes(hash); uint64_t & word : GetBlock(hash).words) {
      word |= uint64_t{1} << (indexes & 63);
      indexes >>= 6;
    }
  }

  bool MayContain(uint64_t hash) const {
    uint64_t indexes = GetBitIndexes(hash);
    uint64_t intersection = 1;
#pragma GCC unroll 8
    for (const uint64_t word : blocks_[GetBlockIndex(hash)].words) {
      intersection &= word >> (indexes & 63);
      indexes >>= 6;
    }
    return intersection != 0;
  }

 private:
  struct alignas(kCacheLineBytes) Block {
    std::array<uint64_t, kCacheLineBytes / sizeof(uint64_t)> words{};
  };

  // Returns 6 bits for each word of a block.
  static uint64_t GetBitIndexes(uint64_t hash) { return hash * 0x9e3779b97f4a7c15 >> 16; }

  size_t GetBlockIndex(uint64_t hash) const { return (hash >> 32) * blocks_.size() >> 32; }
  Block& GetBlock(uint64_t hash) { return blocks_[GetBlockIndex(hash)]; }

  std::vector<Block> blocks_;
};

}  // namespace ridgeway
