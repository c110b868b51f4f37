#include "storage/tree/leaf.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace ridgeway::tree {
namespace {

// Returns a mask in which bit N is set if the tag of slot N is `tag`.
uint64_t MatchTags(const Leaf& leaf, uint32_t tag) {
  const uint32_t* tags = leaf.tags();
  const size_t slot_count = leaf.slot_count;
  uint64_t mask = 0;
#ifdef __SSE2__
  // A fixed count has no branch to mispredict. The bytes after the last tag are masked out.
  if (leaf.size_bytes >= sizeof(Leaf) + kMaxLeafSlotCount * sizeof(tag)) {
    const auto compare = [&](size_t slot) {
      return _mm_cmpeq_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(tags + slot)),
                             _mm_set1_epi32(static_cast<int>(tag)));
    };
#pragma GCC unroll 4
    for (size_t slot = 0; slot < kMaxLeafSlotCount; slot += 16) {
      const __m128i matches =
          _mm_packs_epi16(_mm_packs_epi32(compare(slot), compare(slot + 4)),
                          _mm_packs_epi32(compare(slot + 8), compare(slot + 12)));
      mask |= static_cast<uint64_t>(_mm_movemask_epi8(matches)) << slot;
    }
    return mask & UINT64_MAX >> (kMaxLeafSlotCount - slot_count);
  }
#endif
  for (size_t slot = 0; slot < slot_count; ++slot) mask |= uint64_t{tags[slot] == tag} << slot;
  return mask;
}

SlotPosition FindPositionInRun(const Leaf& leaf, size_t base_slot, const EntryKey& key) {
  const uint32_t* tags = leaf.tags();
  const size_t end = leaf.GetRunEnd(base_slot);
  // A binary search without branches, since each would be mispredicted half of the time.
  size_t slot = base_slot;
#pragma GCC unroll 6
  for (size_t step = kMaxLeafSlotCount / 2; step > 0; step /= 2) {
    const size_t probe = std::min(slot + step, end - 1);
    slot += (probe - slot) & -static_cast<size_t>(tags[probe] < key.hash);
  }
  for (++slot; slot < end && tags[slot] == key.hash; ++slot) {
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

bool Leaf::Find(const EntryKey& key, uint64_t slot_mask, StoredEntry& entry) const {
  for (; slot_mask != 0; slot_mask &= slot_mask - 1) {
    const size_t slot = std::countr_zero(slot_mask);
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

void Leaf::VisitDirectories(size_t begin, size_t end, DirectoryVisitor visitor) const {
  StoredEntry entry;
  NameBuffer buffer;
  for (size_t slot = begin; slot < end; ++slot) {
    if (IsBase(slot) || DecodeRecordType(GetSlotData(slot)) != EntryType::kDirectory) continue;
    DecodeEntry(slot, entry);
    visitor(DecodeKey(slot, buffer), entry);
  }
}

// Runs are ignored, because their directories are outside the index and would each cost a miss.
uint64_t Leaf::PrefetchRecord(NameHash hash) const {
  const uint64_t slot_mask = MatchTags(*this, hash) & ~base_mask;
  if (slot_mask == 0) return 0;
  const size_t slot = std::countr_zero(slot_mask);
  // The first and the last byte cover a typical slot, with no loop whose exit could be
  // mispredicted.
  for (const std::string_view contents : {GetSlotData(GetBaseSlot(slot)), GetSlotData(slot)}) {
    PrefetchLine(&contents.front());
    PrefetchLine(&contents.back());
  }
  return slot_mask;
}

}  // namespace ridgeway::tree
