#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "base/ids.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// A direct-mapped cache of the entries of directories that are not delegated. It turns one step of
// a path walk from a tree descent into one cache line.
class DirectoryCache {
 public:
  struct Directory {
    EntryId id = 0;
    DirectoryKey children_key = 0;
  };

  const Directory* Find(const EntryKey& key) const {
    const Slot& slot = slots_[GetIndex(key)];
    return slot.parent == key.directory && std::string_view(slot.name, slot.name_size) == key.name
               ? &slot.directory
               : nullptr;
  }

  void Prefetch(const EntryKey& key) const { __builtin_prefetch(&slots_[GetIndex(key)]); }

  // The cache grows with `entry_count`, the size of the tree.
  void Insert(const EntryKey& key, const Directory& directory, uint64_t entry_count) {
    if (key.name.size() > sizeof(Slot::name)) return;
    const size_t slot_count =
        std::clamp<size_t>(entry_count / kEntriesPerSlot,
                           std::min<size_t>(2 * entry_count, kSmallTreeSlotCount), kMaxSlotCount);
    if (slot_count >= 2 * slots_.size()) slots_.assign(std::bit_floor(slot_count), Slot());
    Slot& slot = slots_[GetIndex(key)];
    slot.parent = key.directory;
    slot.directory = directory;
    slot.name_size = static_cast<uint8_t>(key.name.size());
    std::memcpy(slot.name, key.name.data(), key.name.size());
  }

  void Invalidate(const EntryKey& key) { slots_[GetIndex(key)].parent = 0; }

 private:
  static constexpr size_t kEntriesPerSlot = 32;
  static constexpr size_t kSmallTreeSlotCount = 4096;  // Twice the depth of the deepest path.
  static constexpr size_t kMaxSlotCount = 1 << 18;

  struct alignas(64) Slot {
    DirectoryKey parent = 0;  // No directory has key 0.
    Directory directory;
    uint8_t name_size = 0;
    char name[39] = {};
  };

  size_t GetIndex(const EntryKey& key) const {
    return (key.hash ^ (key.directory * 0x9e3779b97f4a7c15 >> 32)) & (slots_.size() - 1);
  }

  std::vector<Slot> slots_{16};
};

}  // namespace ridgeway
