#include "namespace/directory_cache.h"

#include <algorithm>
#include <cstring>

namespace ridgeway {
namespace {

constexpr size_t kMinEntriesPerSlot = 32;
constexpr size_t kSmallTreeSlotCount = 4096;  // Twice the depth of the deepest path.

}  // namespace

void DirectoryCache::Insert(const EntryKey& key, const Directory& directory, uint64_t entry_count) {
  if (key.name.size() > sizeof(Slot::name)) return;
  const size_t max_slot_count =
      std::clamp(entry_count / kMinEntriesPerSlot,
                 std::clamp(2 * entry_count, kMinSlotCount, kSmallTreeSlotCount),
                 kMaxChunkCount * kChunkSlotCount);
  if (++insert_count_ > slot_count_ / 2 && 2 * slot_count_ <= max_slot_count) {
    Resize(2 * slot_count_);
  } else if (slot_count_ >= 2 * max_slot_count) {
    Resize(slot_count_ / 2);
  }
  Slot& slot = GetSlot(key);
  slot.parent = key.directory;
  slot.directory = directory;
  slot.name_size = static_cast<uint8_t>(key.name.size());
  std::memcpy(slot.name, key.name.data(), key.name.size());
}

DirectoryCache::Chunk DirectoryCache::CreateChunk(size_t slot_count) {
  if (slot_count < kChunkSlotCount) {
    return {new Slot[slot_count], [](void* slots) { delete[] static_cast<Slot*>(slots); }};
  }
  auto* slots = static_cast<Slot*>(tree::AcquireArena());
  std::uninitialized_default_construct_n(slots, kChunkSlotCount);
  return {slots, tree::ReleaseArena};
}

// Empties the cache.
void DirectoryCache::Resize(size_t slot_count) {
  chunks_.clear();
  for (size_t index = 0; index < slot_count; index += kChunkSlotCount) {
    chunks_.push_back(CreateChunk(slot_count));
  }
  slot_count_ = slot_count;
  insert_count_ = 0;
}

}  // namespace ridgeway
