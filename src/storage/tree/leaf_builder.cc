#include "storage/tree/leaf_builder.h"

#include <cstring>

#include "base/check.h"
#include "storage/tree/leaf_block.h"

namespace ridgeway::tree {
namespace {

// Returns the `count` bits of `mask` from `begin` on, moved to `new_begin`.
uint64_t SelectBits(uint64_t mask, size_t begin, size_t count, size_t new_begin) {
  return count == 0 ? 0 : (mask >> begin & UINT64_MAX >> (64 - count)) << new_begin;
}

// Adds `displacement` to `offsets`. The last vector leaves the bytes after them unchanged, but
// reads and writes them: they belong to the first base of the leaf.
void ShiftOffsets(std::span<uint16_t> offsets, uint16_t displacement) {
  using OffsetVector = int16_t __attribute__((vector_size(16)));
  constexpr OffsetVector kLanes = {0, 1, 2, 3, 4, 5, 6, 7};
  for (size_t index = 0; index < offsets.size(); index += sizeof(OffsetVector) / sizeof(uint16_t)) {
    auto* address = reinterpret_cast<char*>(&offsets[index]);
    const OffsetVector is_offset = kLanes < static_cast<int16_t>(offsets.size() - index);
    using SumVector = uint16_t __attribute__((vector_size(16)));
    StoreUnaligned(
        LoadUnaligned<SumVector>(address) + (reinterpret_cast<SumVector>(is_offset) & displacement),
        address);
  }
}

}  // namespace

void LeafBuilder::SlotIndex::AppendSlots(const Leaf& source, size_t begin, size_t end) {
  if (begin >= end) return;
  const size_t count = end - begin;
  RIDGEWAY_CHECK(slot_count + count <= kMaxLeafSlotCount);
  std::copy_n(source.tags() + begin, count, &tag_array[slot_count]);
  const uint16_t displacement = offset_array[slot_count] - source.offsets()[begin];
  for (size_t index = 1; index <= count; ++index) {
    offset_array[slot_count + index] = source.offsets()[begin + index] + displacement;
  }
  base_mask |= SelectBits(source.base_mask, begin, count, slot_count);
  slot_count += count;
}

char* LeafBuilder::SlotIndex::WriteTo(Leaf& leaf) const {
  leaf.slot_count = slot_count;
  leaf.size_bytes = GetLeafBytes();
  leaf.base_mask = base_mask;
  char* output = reinterpret_cast<char*>(&leaf + 1);
  output =
      std::copy_n(reinterpret_cast<const char*>(tags()), slot_count * sizeof(uint32_t), output);
  return std::copy_n(reinterpret_cast<const char*>(offsets()), (slot_count + 1) * sizeof(uint16_t),
                     output);
}

void LeafBuilder::CopySlots(const Leaf& leaf, size_t begin, size_t end) {
  std::copy(leaf.data() + leaf.offsets()[begin], leaf.data() + leaf.offsets()[end], GetDataEnd());
  index_.AppendSlots(leaf, begin, end);
}

// The first entry of a run in hash order is a random sample of its directory, so it is a good base.
void LeafBuilder::AddEntry(const EntryKey& key, const StoredEntry& entry) {
  const Entry& attributes = entry.attributes;
  if (slot_count() == 0 || GetLastBase().directory != key.directory) {
    RIDGEWAY_CHECK(key.name.size() <= kMaxNameBytes);
    NameBuffer buffer;
    AddBase({key.directory, attributes.id, static_cast<uint64_t>(attributes.mtime_ns),
             MakeNameTemplate(key.name, buffer)});
  }
  if (attributes.version > kRecoveredVersionIncrement &&
      NeedsHigherVersionOffset(GetLastBase(), attributes)) {
    RaiseVersionOffset(attributes.version);
  }
  AddRecord(GetLastBase(), key, entry);
}

[[gnu::noinline]] void LeafBuilder::RaiseVersionOffset(uint64_t version) {
  LeafBuffer source;
  WriteLeaf(source.leaf);
  const size_t base_slot = source.leaf.GetBaseSlot(slot_count() - 1);
  Clear();
  CopySlots(source.leaf, 0, base_slot);
  RunBase base = source.leaf.GetBase(base_slot);
  base.version_offset = (version - 1) / kVersionOffsetUnit * kVersionOffsetUnit;
  AddBase(base);
  StoredEntry buffer;
  source.leaf.VisitSlots(base_slot, source.leaf.slot_count, buffer,
                         [&](const EntryKey& key, const StoredEntry& entry) {
                           AddRecord(base, key, entry);
                           return true;
                         });
}

void LeafBuilder::AddRecord(const RunBase& base, const EntryKey& key, const StoredEntry& entry) {
  RIDGEWAY_CHECK(key.name.size() <= kMaxNameBytes);
  RIDGEWAY_CHECK(entry.attributes.locations.size() <= kMaxLocationCount &&
                 entry.attributes.attribute_block.size() <= kMaxAttributeBlockBytes);
  FinishSlot(key.hash, EncodeRecord(base, key.name, entry, GetDataEnd()));
}

void LeafBuilder::AddEntries(const Leaf& leaf, size_t begin, size_t end) {
  StoredEntry entry;
  NameBuffer name;
  end = std::min<size_t>(end, leaf.slot_count);
  for (size_t slot = begin; slot < end; ++slot) {
    if (leaf.IsBase(slot)) continue;
    const std::string_view record = leaf.GetSlotData(slot);
    // After the first record of a run, the last base has its directory.
    if (slot > begin && !leaf.IsBase(slot - 1) && IsPlainRecord(record)) {
      FinishSlot(leaf.tags()[slot],
                 RebaseRecord(leaf.GetBase(slot), record, GetLastBase(), GetDataEnd()));
    } else {
      leaf.DecodeEntry(slot, entry);
      AddEntry(leaf.DecodeKey(slot, name), entry);
    }
  }
}

void LeafBuilder::WriteLeaf(Leaf& leaf) const {
  std::copy_n(data_.data(), index_.GetDataBytes(), index_.WriteTo(leaf));
}

size_t LeafBuilder::GetSplicedBytes(const Leaf& source, size_t begin, size_t end) const {
  return source.size_bytes + slot_count() * kSlotIndexBytes + index_.GetDataBytes() -
         (end - begin) * kSlotIndexBytes - (source.offsets()[end] - source.offsets()[begin]);
}

// Three ranges of `source` move, each by its own distance: the later tags with the earlier offsets,
// the later offsets with the earlier data, and the later data.
void LeafBuilder::SpliceLeaf(const Leaf& source, size_t begin, size_t end, Leaf& leaf) const {
  const size_t later_count = source.slot_count - end;
  const size_t new_end = begin + slot_count();
  RIDGEWAY_CHECK(new_end + later_count <= kMaxLeafSlotCount);
  const uint32_t* source_tags = source.tags();
  const uint16_t* source_offsets = source.offsets();
  const uint16_t begin_offset = source_offsets[begin];
  const uint16_t end_offset = source_offsets[end];
  const uint16_t new_end_offset = begin_offset + index_.GetDataBytes();
  const std::string_view later_data(source.data() + end_offset,
                                    source.data() + source_offsets[source.slot_count]);
  const uint64_t base_mask = SelectBits(source.base_mask, 0, begin, 0) |
                             SelectBits(index_.base_mask, 0, slot_count(), begin) |
                             SelectBits(source.base_mask, end, later_count, new_end);
  leaf.size_bytes = GetSplicedBytes(source, begin, end);
  leaf.slot_count = new_end + later_count;
  leaf.base_mask = base_mask;

  auto* tags = const_cast<uint32_t*>(leaf.tags());
  auto* offsets = const_cast<uint16_t*>(leaf.offsets());
  auto* data = const_cast<char*>(leaf.data());
  const auto move_tags = [&] {
    std::memmove(tags + new_end, source_tags + end,
                 later_count * sizeof(*tags) + (begin + 1) * sizeof(*offsets));
  };
  const auto move_offsets = [&] {
    std::memmove(offsets + new_end + 1, source_offsets + end + 1,
                 later_count * sizeof(*offsets) + begin_offset);
  };
  const auto move_data = [&] {
    std::memmove(data + new_end_offset, later_data.data(), later_data.size());
  };
  if (&leaf != &source) std::memcpy(tags, source_tags, begin * sizeof(*tags));
  // A range moves before another one overwrites it.
  if (new_end > end) {
    move_data();
    move_offsets();
    move_tags();
  } else {
    move_tags();
    move_offsets();
    move_data();
  }
  for (size_t slot = 0; slot < slot_count(); ++slot) {
    tags[begin + slot] = index_.tags()[slot];
    offsets[begin + slot + 1] = begin_offset + index_.offsets()[slot + 1];
  }
  ShiftOffsets({offsets + new_end + 1, later_count}, new_end_offset - end_offset);
  std::memcpy(data + begin_offset, data_.data(), index_.GetDataBytes());
}

RunBase LeafBuilder::GetLastBase() const {
  const size_t slot = std::bit_width(index_.base_mask) - 1;
  return Leaf::DecodeBase(index_.tags()[slot],
                          {&data_[index_.offsets()[slot]], &data_[index_.offsets()[slot + 1]]});
}

void LeafBuilder::AddBase(const RunBase& base) {
  char* output = GetDataEnd();
  output = StoreUnaligned<uint32_t>(base.directory >> 32, output);
  output = StoreUnaligned(base.id, output);
  output = StoreUnaligned(base.mtime_ns, output);
  if (base.version_offset != kRecoveredVersionIncrement ||
      base.name_template.starts_with(kVersionOffsetMarker)) {
    *output++ = kVersionOffsetMarker;
    StoreUnaligned(base.version_offset / kVersionOffsetUnit, output);
    output += kVersionOffsetBytes;
  }
  output = std::ranges::copy(base.name_template, output).out;
  FinishSlot(static_cast<uint32_t>(base.directory), output);
  index_.base_mask |= uint64_t{1} << (slot_count() - 1);
}

void LeafBuilder::FinishSlot(uint32_t tag, const char* end) {
  RIDGEWAY_CHECK(slot_count() < kMaxLeafSlotCount);
  index_.tag_array[index_.slot_count] = tag;
  index_.offset_array[++index_.slot_count] = end - data_.data();
}

}  // namespace ridgeway::tree
