#pragma once

#include <cstddef>
#include <cstdint>

namespace ridgeway {

inline constexpr size_t kCacheLineBytes = 64;

// Starts to load the cache line of `address`, which need not be mapped.
inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // Without a side effect, GCC 12 may delete a call whose only work is to prefetch.
  asm volatile("");
}

inline void PrefetchBytes(const void* data, size_t byte_count) {
  const auto begin = reinterpret_cast<uintptr_t>(data);
  PrefetchLine(reinterpret_cast<const void*>(begin + byte_count - 1));
#pragma GCC unroll 12
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    PrefetchLine(reinterpret_cast<const void*>(begin + offset));
  }
}

}  // namespace ridgeway
