#pragma once

#include <array>
#include <cstdint>

#include "storage/tree/leaf.h"

namespace ridgeway::tree {

// Assembles a leaf from new entries and the slots of other leaves. The caller keeps the result
// within kMaxLeafSlotCount and kMaxLeafLocationCount.
class LeafBuilder {
 public:
  // Leaves the buffers uninitialized, even under value initialization.
  LeafBuilder() { Clear(); }

  size_t slot_count() const { return slot_count_; }
  size_t GetSizeBytes() const { return Leaf::GetIndexBytes(slot_count_) + offsets_[slot_count_]; }

  void Clear();

  // Copies the slots from `begin` up to `end` without decoding them. If `begin` is a record, its
  // base must equal the last base of this builder.
  void CopySlots(const Leaf& leaf, size_t begin, size_t end);

  // Appends an entry, and first a base unless the last run has the same directory.
  void AddEntry(const EntryKey& key, const StoredEntry& entry);

  // Re-encodes the entries of `leaf` from the slot `begin` on.
  void AddEntries(const Leaf& leaf, size_t begin);

  // Overwrites all of `leaf` but its reference count. It must have room for GetSizeBytes().
  void WriteLeaf(Leaf& leaf) const;

 private:
  RunBase GetLastBase() const;
  void AddBase(const EntryKey& key, const Entry& attributes);
  void FinishSlot(uint32_t tag, const char* end);

  size_t slot_count_;
  uint64_t base_mask_;
  std::array<uint32_t, kMaxLeafSlotCount> tags_;
  std::array<uint16_t, kMaxLeafSlotCount + 1> offsets_;
  std::array<char, kMaxLeafBytes + kRecordPaddingBytes> data_;
};

}  // namespace ridgeway::tree
