#include "storage/tree/leaf_builder.h"

#include <cstring>

#include "base/check.h"
#include "storage/tree/leaf_block.h"

namespace ridgeway::tree {

template <typename Source>
void LeafBuilder::SlotIndex::AppendSlots(const Source& source, size_t begin, size_t end) {
  if (begin >= end) return;
  const size_t count = end - begin;
  RIDGEWAY_CHECK(slot_count + count <= kMaxLeafSlotCount);
  std::memmove(&tag_array[slot_count], source.tags() + begin, count * sizeof(uint32_t));
  const uint16_t* source_offsets = source.offsets() + begin;
  uint16_t* new_offsets = &offset_array[slot_count];
  const uint16_t displacement = new_offsets[0] - source_offsets[0];
  // The last vector may extend into the padding of a SlotIndex, or the first base of a leaf.
  using OffsetVector = uint16_t __attribute__((vector_size(kVectorLength * sizeof(uint16_t))));
  for (size_t index = 1; index <= count; index += kVectorLength) {
    const auto vector =
        LoadUnaligned<OffsetVector>(reinterpret_cast<const char*>(source_offsets + index));
    StoreUnaligned(vector + displacement, reinterpret_cast<char*>(new_offsets + index));
  }
  base_mask |= (source.base_mask >> begin & UINT64_MAX >> (64 - count)) << slot_count;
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
  StoredEntry buffer;
  leaf.VisitSlots(begin, std::min<size_t>(end, leaf.slot_count), buffer,
                  [this](const EntryKey& key, const StoredEntry& entry) {
                    AddEntry(key, entry);
                    return true;
                  });
}

void LeafBuilder::WriteLeaf(Leaf& leaf) const {
  std::copy_n(data_.data(), index_.GetDataBytes(), index_.WriteTo(leaf));
}

size_t LeafBuilder::GetSplicedBytes(const Leaf& source, size_t begin, size_t end) const {
  return source.size_bytes + slot_count() * kSlotIndexBytes + index_.GetDataBytes() -
         (end - begin) * kSlotIndexBytes - (source.offsets()[end] - source.offsets()[begin]);
}

void LeafBuilder::SpliceLeaf(const Leaf& source, size_t begin, size_t end, Leaf& leaf) const {
  // The index is assembled first, because the data may move over the index of `source`.
  SlotIndex index;
  index.AppendSlots(source, 0, begin);
  index.AppendSlots(index_, 0, slot_count());
  index.AppendSlots(source, end, source.slot_count);
  const uint16_t* offsets = source.offsets();
  const std::string_view head(source.data(), offsets[begin]);
  const std::string_view tail(source.data() + offsets[end],
                              source.data() + offsets[source.slot_count]);

  char* const output = reinterpret_cast<char*>(&leaf) + Leaf::GetIndexBytes(index.slot_count);
  // Whichever part could overwrite the other moves last.
  const bool is_index_longer = index.slot_count > source.slot_count;
  if (!is_index_longer) std::memmove(output, head.data(), head.size());
  std::memmove(output + head.size() + index_.GetDataBytes(), tail.data(), tail.size());
  if (is_index_longer) std::memmove(output, head.data(), head.size());
  std::memcpy(output + head.size(), data_.data(), index_.GetDataBytes());
  index.WriteTo(leaf);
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
