#pragma once

#include <atomic>
#include <cstdint>

#include "storage/stored_entry.h"
#include "storage/tree/page_heap.h"

namespace ridgeway::tree {

// The directory and hash of a key as one integer, in key order.
using KeyPrefix = __uint128_t;

inline KeyPrefix MakeKeyPrefix(DirectoryKey directory, NameHash hash) {
  return KeyPrefix{directory} << 64 | hash;
}
inline KeyPrefix GetKeyPrefix(const EntryKey& key) {
  return MakeKeyPrefix(key.directory, key.hash);
}

// The common header of leaves and inner pages.
struct Page {
  // A page may be modified only if neither it nor any of its ancestors is shared.
  bool IsShared() const { return reference_count.load(std::memory_order_acquire) > 1; }
  void AddReference() { reference_count.fetch_add(1, std::memory_order_relaxed); }

  std::atomic<uint32_t> reference_count = 1;
  uint8_t slot_count = 0;
  bool is_inner = false;
  uint16_t size_bytes = 0;  // Including this header.
};

}  // namespace ridgeway::tree
