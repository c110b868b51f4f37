#include "storage/tree/leaf_builder.h"

#include <cstring>

#include "base/check.h"

namespace ridgeway::tree {

void LeafBuilder::Clear() {
  slot_count_ = 0;
  base_mask_ = 0;
  offsets_[0] = 0;
}

void LeafBuilder::CopySlots(const Leaf& leaf, size_t begin, size_t end) {
  if (begin >= end) return;
  const size_t count = end - begin;
  RIDGEWAY_CHECK(slot_count_ + count <= kMaxLeafSlotCount);
  const uint16_t* source_offsets = leaf.offsets() + begin;
  uint16_t* offsets = &offsets_[slot_count_];
  std::memcpy(&tags_[slot_count_], leaf.tags() + begin, count * sizeof(uint32_t));
  std::memcpy(&data_[offsets[0]], leaf.data() + source_offsets[0],
              source_offsets[count] - source_offsets[0]);
  const int displacement = offsets[0] - source_offsets[0];
  for (size_t index = 1; index <= count; ++index) {
    offsets[index] = source_offsets[index] + displacement;
  }
  base_mask_ |= (leaf.base_mask >> begin & UINT64_MAX >> (64 - count)) << slot_count_;
  slot_count_ += count;
}

void LeafBuilder::AddEntry(const EntryKey& key, const StoredEntry& entry) {
  RIDGEWAY_CHECK(key.name.size() <= kMaxNameBytes);
  RIDGEWAY_CHECK(entry.attributes.locations.size() <= kMaxLocationCount);
  if (slot_count_ == 0 || GetLastBase().directory != key.directory) AddBase(key, entry.attributes);
  FinishSlot(key.hash, EncodeRecord(GetLastBase(), key.name, entry, &data_[offsets_[slot_count_]]));
}

void LeafBuilder::AddEntries(const Leaf& leaf, size_t begin) {
  StoredEntry buffer;
  leaf.VisitSlots(begin, leaf.slot_count, buffer,
                  [this](const EntryKey& key, const StoredEntry& entry) {
                    AddEntry(key, entry);
                    return true;
                  });
}

void LeafBuilder::WriteLeaf(Leaf& leaf) const {
  leaf.slot_count = slot_count_;
  leaf.size_bytes = GetSizeBytes();
  leaf.base_mask = base_mask_;
  char* output = reinterpret_cast<char*>(&leaf + 1);
  const auto append = [&output](const auto& array, size_t count) {
    std::memcpy(output, array.data(), count * sizeof(array[0]));
    output += count * sizeof(array[0]);
  };
  append(tags_, slot_count_);
  append(offsets_, slot_count_ + 1);
  append(data_, offsets_[slot_count_]);
}

RunBase LeafBuilder::GetLastBase() const {
  const size_t slot = std::bit_width(base_mask_) - 1;
  return Leaf::DecodeBase(tags_[slot], {&data_[offsets_[slot]], &data_[offsets_[slot + 1]]});
}

// The first entry of a run in hash order is a random sample of its directory, so it is a good base.
void LeafBuilder::AddBase(const EntryKey& key, const Entry& attributes) {
  char* output = &data_[offsets_[slot_count_]];
  output = StoreUnaligned<uint32_t>(key.directory >> 32, output);
  output = StoreUnaligned(attributes.id, output);
  output = StoreUnaligned(attributes.mtime_ns, output);
  NameBuffer buffer;
  output = std::ranges::copy(MakeNameTemplate(key.name, buffer), output).out;
  FinishSlot(static_cast<uint32_t>(key.directory), output);
  base_mask_ |= uint64_t{1} << (slot_count_ - 1);
}

void LeafBuilder::FinishSlot(uint32_t tag, const char* end) {
  RIDGEWAY_CHECK(slot_count_ < kMaxLeafSlotCount);
  tags_[slot_count_] = tag;
  offsets_[++slot_count_] = end - data_.data();
}

}  // namespace ridgeway::tree
