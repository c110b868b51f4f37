#pragma once

#include <array>
#include <cstdint>

#include "storage/tree/leaf.h"

namespace ridgeway::tree {

// Assembles a leaf from new entries and the slots of other leaves. The caller keeps the result
// within kMaxLeafSlotCount and kMaxLeafPayloadBytes.
class LeafBuilder {
 public:
  // Leaves the buffers uninitialized, even under value initialization.
  LeafBuilder() { Clear(); }

  size_t slot_count() const { return index_.slot_count; }
  size_t GetSizeBytes() const { return index_.GetLeafBytes(); }

  void Clear() { index_.Clear(); }

  // Copies the slots from `begin` up to `end` without decoding them. If `begin` is a record, its
  // base must equal the last base of this builder.
  void CopySlots(const Leaf& leaf, size_t begin, size_t end);

  // Appends an entry, and first a base unless the last run has the same directory.
  void AddEntry(const EntryKey& key, const StoredEntry& entry);

  // Appends only a record, for a run that has `base`.
  void AddRecord(const RunBase& base, const EntryKey& key, const StoredEntry& entry);

  // Re-encodes the last run, with the highest version offset below `version`.
  void RaiseVersionOffset(uint64_t version);

  // Re-encodes the entries of `leaf` in the slots from `begin` up to `end`.
  void AddEntries(const Leaf& leaf, size_t begin, size_t end = kMaxLeafSlotCount);

  // Overwrites all of `leaf` but its reference count. It must have room for GetSizeBytes().
  void WriteLeaf(Leaf& leaf) const;

  // Like WriteLeaf, but writes `source` with this builder's slots in place of those from `begin` up
  // to `end`. `leaf` may be `source`.
  void SpliceLeaf(const Leaf& source, size_t begin, size_t end, Leaf& leaf) const;
  size_t GetSplicedBytes(const Leaf& source, size_t begin, size_t end) const;

 private:
  // The part of a leaf before its data, with a fixed capacity.
  struct SlotIndex {
    SlotIndex() { Clear(); }

    const uint32_t* tags() const { return tag_array.data(); }
    const uint16_t* offsets() const { return offset_array.data(); }
    size_t GetDataBytes() const { return offset_array[slot_count]; }
    size_t GetLeafBytes() const { return Leaf::GetIndexBytes(slot_count) + GetDataBytes(); }

    void Clear() { slot_count = base_mask = offset_array[0] = 0; }

    void AppendSlots(const Leaf& source, size_t begin, size_t end);

    // Returns the address of the data of `leaf`.
    char* WriteTo(Leaf& leaf) const;

    size_t slot_count;
    uint64_t base_mask;
    std::array<uint32_t, kMaxLeafSlotCount> tag_array;
    std::array<uint16_t, kMaxLeafSlotCount + 1> offset_array;
  };

  char* GetDataEnd() { return &data_[index_.GetDataBytes()]; }
  RunBase GetLastBase() const;
  void AddBase(const RunBase& base);
  void FinishSlot(uint32_t tag, const char* end);

  SlotIndex index_;
  std::array<char, kMaxLeafBytes + kRecordPaddingBytes> data_;
};

}  // namespace ridgeway::tree
