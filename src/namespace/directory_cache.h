#pragma once

#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"
#include "storage/entry_tree.h"
#include "storage/tree/arena_pool.h"

namespace ridgeway {

// A direct-mapped cache of the entries of directories that are not delegated. It turns one step of
// a path walk from a tree descent into one cache line.
class DirectoryCache {
 public:
  struct Directory {
    EntryId id = 0;
    DirectoryKey children_key = 0;
  };

  DirectoryCache() { Resize(kMinSlotCount); }

  const Directory* Find(const EntryKey& key) const {
    const Slot& slot = GetSlot(key);
    return slot.parent == key.directory && std::string_view(slot.name, slot.name_size) == key.name
               ? &slot.directory
               : nullptr;
  }

  void Prefetch(const EntryKey& key) const { PrefetchLine(&GetSlot(key)); }

  // The cache grows with its misses, up to a size that depends on the tree's `entry_count`.
  void Insert(const EntryKey& key, const Directory& directory, uint64_t entry_count);

  void Invalidate(const EntryKey& key) { GetSlot(key).parent = 0; }

 private:
  struct alignas(kCacheLineBytes) Slot {
    DirectoryKey parent = 0;  // No directory has key 0.
    Directory directory;
    uint8_t name_size = 0;
    char name[39] = {};
  };

  // A chunk of full size is an arena, so that a large cache needs few TLB entries.
  static constexpr size_t kChunkSlotCount = tree::kArenaBytes / sizeof(Slot);
  static constexpr size_t kMaxChunkCount = 8;
  static constexpr size_t kMinSlotCount = 16;

  using Chunk = std::unique_ptr<Slot[], void (*)(void*)>;

  Slot& GetSlot(const EntryKey& key) const {
    const size_t index =
        (key.hash ^ (key.directory * 0x9e3779b97f4a7c15 >> 32)) & (slot_count_ - 1);
    return chunks_[index / kChunkSlotCount][index % kChunkSlotCount];
  }

  static Chunk CreateChunk(size_t slot_count);
  void Resize(size_t slot_count);

  std::vector<Chunk> chunks_;
  size_t slot_count_ = 0;    // A power of two.
  size_t insert_count_ = 0;  // Since the last resize.
};

}  // namespace ridgeway
