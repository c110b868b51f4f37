#include "storage/tree/leaf.h"

namespace ridgeway::tree {
namespace {

// Returns the first record slot at or after `slot` whose tag is `hash`, or the slot count. Runs are
// ignored, because their directories are outside the index and would each cost a cache miss.
size_t FindHash(const Leaf& leaf, size_t slot, NameHash hash) {
  const uint32_t* tags = leaf.tags();
  for (;; ++slot) {
    slot = std::find(tags + slot, tags + leaf.slot_count, hash) - tags;
    if (slot == leaf.slot_count || !leaf.IsBase(slot)) return slot;
  }
}

SlotPosition FindPositionInRun(const Leaf& leaf, size_t base_slot, const EntryKey& key) {
  const uint32_t* tags = leaf.tags();
  const size_t end = leaf.GetRunEnd(base_slot);
  size_t slot = std::lower_bound(tags + base_slot + 1, tags + end, key.hash) - tags;
  for (; slot < end && tags[slot] == key.hash; ++slot) {
    NameBuffer buffer;
    const int order = leaf.DecodeKey(slot, buffer).name.compare(key.name);
    if (order >= 0) return {.slot = slot, .found = order == 0};
  }
  return {.slot = slot};
}

}  // namespace

EntryKey Leaf::DecodeKey(size_t slot, NameBuffer& buffer) const {
  const RunBase base = GetBase(slot);
  return {base.directory, tags()[slot], RecordReader(base, GetSlotData(slot)).DecodeName(buffer)};
}

bool Leaf::Find(const EntryKey& key, size_t slot, StoredEntry& entry) const {
  for (; slot < slot_count; slot = FindHash(*this, slot + 1, key.hash)) {
    const RunBase base = GetBase(slot);
    if (base.directory != key.directory) continue;
    const RecordReader reader(base, GetSlotData(slot));
    NameBuffer buffer;
    if (reader.DecodeName(buffer) != key.name) continue;
    reader.DecodeEntry(entry);
    return true;
  }
  return false;
}

SlotPosition Leaf::FindPosition(const EntryKey& key) const {
  for (uint64_t mask = base_mask; mask != 0; mask &= mask - 1) {
    const size_t slot = std::countr_zero(mask);
    const DirectoryKey directory = GetBase(slot).directory;
    if (directory == key.directory) return FindPositionInRun(*this, slot, key);
    if (directory > key.directory) return {.slot = slot};
  }
  return {.slot = slot_count};
}

bool Leaf::HasCapacity(const EntryKey& key, const StoredEntry& entry) const {
  return CanGrow(slot_count, size_bytes, key, entry) || CountEntries() == 1;
}

size_t Leaf::VisitSlots(size_t begin, size_t end, StoredEntry& entry, EntryVisitor visitor,
                        EntryFilter filter) const {
  if (begin >= end) return end;
  RunBase base = GetBase(begin);
  NameBuffer buffer;
  for (size_t slot = begin; slot < end; ++slot) {
    if (IsBase(slot)) {
      base = GetBase(slot);
      continue;
    }
    const RecordReader reader(base, GetSlotData(slot));
    reader.DecodeEntry(entry);
    if (!filter(entry)) continue;
    if (!visitor({base.directory, tags()[slot], reader.DecodeName(buffer)}, entry)) return slot;
  }
  return end;
}

size_t Leaf::PrefetchRecord(NameHash hash) const {
  const size_t slot = FindHash(*this, 0, hash);
  if (slot == slot_count) return slot;
  // The first and the last byte cover a typical slot, with no loop whose exit could be
  // mispredicted.
  for (const std::string_view contents : {GetSlotData(GetBaseSlot(slot)), GetSlotData(slot)}) {
    PrefetchLine(&contents.front());
    PrefetchLine(&contents.back());
  }
  return slot;
}

}  // namespace ridgeway::tree
