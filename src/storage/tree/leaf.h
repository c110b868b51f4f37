#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/attribute_block.h"
#include "storage/tree/page.h"
#include "storage/tree/record.h"
#include "storage/tree/unaligned.h"

// A leaf is an exactly sized array of 1 to 64 slots in key order. The entries of one directory form
// a run: a base slot, then one record slot (record.h) for each entry. After the Page header:
//
//   base_mask   8 bytes: bit N is set if slot N is a base
//   tags        4 bytes a slot: the name hash of a record, or the low half of a base's directory
//   offsets     2 bytes a slot, and one more for the end, relative to the data
//   data        the contents of the slots
//
// A base holds the high half of the directory (4 bytes), an id (8), an mtime (8) and a name
// template (the rest). A record depends only on its base, so an update re-encodes no other record,
// and a lookup reads only the index (everything before the data), one base and one record.
// A slash, which no name has, and a version offset in units (5 bytes) may precede the template.
//
// The same bytes, from base_mask on, make up snapshots and batches.
namespace ridgeway::tree {

inline constexpr size_t kMaxLeafSlotCount = 64;

// A leaf splits instead of growing past this size, unless it has only one entry.
inline constexpr size_t kLeafSplitBytes = 3072;

inline constexpr size_t kSlotIndexBytes = sizeof(uint32_t) + sizeof(uint16_t);
inline constexpr size_t kBaseScalarBytes = 20;
inline constexpr char kVersionOffsetMarker = '/';
inline constexpr size_t kVersionOffsetBytes = 5;

// Of a leaf's attribute blocks, and its locations at kMaxLocationBytes each. A location takes more
// than one byte, so the rule of kLeafSplitBytes implies this bound.
inline constexpr size_t kMaxLeafPayloadBytes =
    std::max(kLeafSplitBytes * kMaxLocationBytes,
             2 * (kMaxLocationCount * kMaxLocationBytes + kMaxAttributeBlockBytes));

// A bound on the size of a leaf, whatever bases its records are encoded against.
inline constexpr size_t kMaxLeafBytes =
    kMaxLeafPayloadBytes +
    (kMaxLeafSlotCount + 1) * (kSlotIndexBytes + kMaxRecordScalarBytes + kMaxNameBytes + 1);
static_assert(kMaxLeafBytes <= UINT16_MAX);

// Where a key is, or would be inserted.
struct SlotPosition {
  size_t slot = 0;
  bool found = false;
};

struct Leaf : Page {
  static constexpr size_t GetIndexBytes(size_t slot_count) {
    return sizeof(Page) + sizeof(base_mask) + slot_count * kSlotIndexBytes + sizeof(uint16_t);
  }

  const uint32_t* tags() const { return reinterpret_cast<const uint32_t*>(this + 1); }
  const uint16_t* offsets() const { return reinterpret_cast<const uint16_t*>(tags() + slot_count); }
  const char* data() const { return reinterpret_cast<const char*>(offsets() + slot_count + 1); }

  size_t CountEntries() const { return slot_count - std::popcount(base_mask); }
  bool IsBase(size_t slot) const { return (base_mask >> slot & 1) != 0; }
  bool IsHalfFull() const {
    return slot_count >= kMaxLeafSlotCount / 2 || size_bytes >= kLeafSplitBytes / 2;
  }

  // Returns the first slot of the run that contains `slot`.
  size_t GetBaseSlot(size_t slot) const {
    return slot - std::countl_zero(base_mask << (63 - slot));
  }

  // Returns the slot after the run that contains `slot`.
  size_t GetRunEnd(size_t slot) const {
    return std::min<size_t>(slot + 1 + std::countr_zero(base_mask >> slot >> 1), slot_count);
  }

  std::string_view GetSlotData(size_t slot) const {
    return {data() + offsets()[slot], data() + offsets()[slot + 1]};
  }

  static RunBase DecodeBase(uint32_t tag, std::string_view data) {
    RunBase base{.directory = DirectoryKey{LoadUnaligned<uint32_t>(data.data())} << 32 | tag,
                 .id = LoadUnaligned<uint64_t>(data.data() + 4),
                 .mtime_ns = LoadUnaligned<uint64_t>(data.data() + 12),
                 .name_template = {data.data() + kBaseScalarBytes, data.size() - kBaseScalarBytes}};
    if (base.name_template.size() > kVersionOffsetBytes &&
        base.name_template[0] == kVersionOffsetMarker) [[unlikely]] {
      uint64_t unit_count = 0;
      std::memcpy(&unit_count, &base.name_template[1], kVersionOffsetBytes);
      base.version_offset = unit_count * kVersionOffsetUnit;
      base.name_template.remove_prefix(1 + kVersionOffsetBytes);
    }
    return base;
  }

  // Returns the base of the run that contains `slot`.
  RunBase GetBase(size_t slot) const {
    const size_t base_slot = GetBaseSlot(slot);
    return DecodeBase(tags()[base_slot], GetSlotData(base_slot));
  }

  // The name of the result points into `buffer`.
  EntryKey DecodeKey(size_t slot, NameBuffer& buffer) const;
  EntryKey DecodeFirstKey(NameBuffer& buffer) const { return DecodeKey(1, buffer); }
  EntryKey DecodeLastKey(NameBuffer& buffer) const { return DecodeKey(slot_count - 1, buffer); }

  void DecodeEntry(size_t slot, StoredEntry& entry) const {
    RecordReader(GetBase(slot), GetSlotData(slot)).DecodeEntry(entry);
  }

  // `slot_mask` is the result of PrefetchRecord for the hash of `key`.
  bool Find(const EntryKey& key, uint64_t slot_mask, StoredEntry& entry) const;

  // If the directory of `key` has a run, the result is after its base and at most its end.
  SlotPosition FindPosition(const EntryKey& key) const;

  // Returns true if `key` and `entry` can be added without a split.
  bool HasCapacity(const EntryKey& key, const StoredEntry& entry) const;

  // Visits the entries in the slots from `begin` up to `end`, decoding each into `entry`. Returns
  // the slot for which `visitor` returned false, or `end`.
  size_t VisitSlots(size_t begin, size_t end, StoredEntry& entry, EntryVisitor visitor,
                    EntryFilter filter = AcceptAnyEntry) const;

  // Visits the directories in the slots from `begin` up to `end`, and decodes no file.
  void VisitDirectories(size_t begin, size_t end, DirectoryVisitor visitor) const;

  // These do not read the leaf, so they do not wait for it. They assume a typical size.
  void PrefetchIndex() const { PrefetchBytes(this, GetIndexBytes(kMaxLeafSlotCount * 7 / 8)); }
  void PrefetchContents() const { PrefetchBytes(this, kLeafSplitBytes * 3 / 4); }

  // Reads the index, and starts to load the slots that Find needs for `hash`. Returns the mask of
  // the record slots with that hash.
  uint64_t PrefetchRecord(NameHash hash) const;

  uint64_t base_mask = 0;
};

// Returns true if `attributes` have had a later recovery than `base`.
inline bool NeedsHigherVersionOffset(const RunBase& base, const Entry& attributes) {
  return attributes.version > base.version_offset + kRecoveredVersionIncrement &&
         attributes.version < kVersionOffsetUnit << 8 * kVersionOffsetBytes &&
         !attributes.is_directory();
}

// Returns true if a leaf of `slot_count` and `size_bytes` stays within the split limits after
// adding `key` and `entry`, with a new base and no compression.
inline bool CanGrow(size_t slot_count, size_t size_bytes, const EntryKey& key,
                    const StoredEntry& entry) {
  const size_t growth_bytes = 2 * (kSlotIndexBytes + key.name.size()) + kBaseScalarBytes +
                              kMaxRecordScalarBytes +
                              entry.attributes.locations.size() * kMaxLocationBytes +
                              entry.attributes.attribute_block.size();
  return slot_count + 2 <= kMaxLeafSlotCount && size_bytes + growth_bytes <= kLeafSplitBytes;
}

}  // namespace ridgeway::tree
