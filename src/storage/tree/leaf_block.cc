#include "storage/tree/leaf_block.h"

#include <fmt/format.h>

#include "base/coding.h"

namespace ridgeway::tree {
namespace {

constexpr uint8_t kFormatVersion = 1;

bool HasValidIndex(const Leaf& leaf) {
  const size_t slot_count = leaf.slot_count;
  if (slot_count < 2 || slot_count > kMaxLeafSlotCount) return false;
  const size_t index_bytes = Leaf::GetIndexBytes(slot_count);
  if (leaf.size_bytes < index_bytes) return false;
  // The first slot is a base, and each base is followed by a record.
  const uint64_t mask = leaf.base_mask;
  if (!leaf.IsBase(0) || (mask & mask >> 1) != 0 || mask >> (slot_count - 1) != 0) return false;
  const uint16_t* offsets = leaf.offsets();
  return offsets[0] == 0 && offsets[slot_count] == leaf.size_bytes - index_bytes &&
         std::is_sorted(offsets, offsets + slot_count + 1);
}

bool HasValidSlots(const Leaf& leaf) {
  RunBase base;
  size_t payload_bytes = 0;
  for (size_t slot = 0; slot < leaf.slot_count; ++slot) {
    const std::string_view data = leaf.GetSlotData(slot);
    if (leaf.IsBase(slot)) {
      if (data.size() < kBaseScalarBytes) return false;
      base = leaf.GetBase(slot);
      if (base.name_template.size() > kMaxNameBytes) return false;
    } else {
      const RecordReader reader(base, data);
      if (!reader.IsValid()) return false;
      payload_bytes += reader.location_count() * kMaxLocationBytes + reader.attribute_bytes();
    }
  }
  return payload_bytes <= kMaxLeafPayloadBytes;
}

// Parses the next leaf of `reader`, which is not empty.
Status ParseLeaf(ByteReader& reader, LeafBuffer& buffer) {
  const auto version = reader.ReadFixed<uint8_t>();
  if (version != kFormatVersion) {
    return Status(ErrorCode::kVersionMismatch,
                  fmt::format("format version is {}, expected {}", version, kFormatVersion));
  }
  Leaf& leaf = buffer.leaf;
  leaf.slot_count = reader.ReadFixed<uint8_t>();
  const std::string_view body = reader.ReadBytes();
  if (!reader.ok()) return Status(ErrorCode::kCorruption, "truncated page");
  if (sizeof(Page) + body.size() > kMaxLeafBytes) {
    return Status(ErrorCode::kCorruption, fmt::format("{} bytes exceed the limit of {}",
                                                      body.size(), kMaxLeafBytes - sizeof(Page)));
  }
  leaf.size_bytes = sizeof(Page) + body.size();
  std::ranges::copy(body, reinterpret_cast<char*>(&buffer) + sizeof(Page));
  if (!HasValidIndex(leaf)) return Status(ErrorCode::kCorruption, "malformed slot index");
  if (!HasValidSlots(leaf)) return Status(ErrorCode::kCorruption, "malformed slot");
  return {};
}

}  // namespace

void SerializeLeaf(const Leaf& leaf, std::string& block) {
  AppendFixed(kFormatVersion, block);
  AppendFixed<uint8_t>(leaf.slot_count, block);
  const auto* page = reinterpret_cast<const char*>(&leaf);
  AppendBytes({page + sizeof(Page), page + leaf.size_bytes}, block);
}

Status VisitLeaves(std::string_view block, absl::FunctionRef<bool(const Leaf&)> visitor) {
  LeafBuffer buffer;
  for (ByteReader reader(block); !reader.empty();) {
    const size_t offset = block.size() - reader.remaining().size();
    if (const Status status = ParseLeaf(reader, buffer); !status.ok()) {
      return Status(status.code(),
                    fmt::format("entry page at offset {}: {}", offset, status.message()));
    }
    if (!visitor(buffer.leaf)) break;
  }
  return {};
}

bool HasSharedFile(const Leaf& leaf) {
  StoredEntry entry;
  for (size_t slot = 1; slot < leaf.slot_count; ++slot) {
    if (leaf.IsBase(slot) || !HasAttributeBlock(leaf.GetSlotData(slot))) continue;
    leaf.DecodeEntry(slot, entry);
    if (entry.attributes.is_shared()) return true;
  }
  return false;
}

bool IsSorted(const Leaf& leaf) {
  NameBuffer previous_name;
  NameBuffer name;
  for (size_t slot = 2; slot < leaf.slot_count; ++slot) {
    if (leaf.IsBase(slot)) {
      if (leaf.GetBase(slot).directory <= leaf.GetBase(slot - 1).directory) return false;
    } else if (!leaf.IsBase(slot - 1) && leaf.tags()[slot] <= leaf.tags()[slot - 1] &&
               leaf.DecodeKey(slot, name) <= leaf.DecodeKey(slot - 1, previous_name)) {
      return false;
    }
  }
  return true;
}

}  // namespace ridgeway::tree
