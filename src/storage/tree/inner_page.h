#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "storage/tree/page.h"

namespace ridgeway::tree {

// A page of children and the separators between them. Inner pages are never serialized.
//
// Separator N is at least every key prefix below child N - 1, and at most every key prefix below
// child N. It has no name, so colliding keys may lie on both sides of it. Separator 0 is unused,
// and those past the last slot have the maximum value.
struct InnerPage : Page {
  static constexpr size_t kFanout = 32;
  static constexpr size_t kGroupSize = 8;

  InnerPage() {
    is_inner = true;
    size_bytes = sizeof(InnerPage);
    slot_count = kFanout;
    Truncate(0);
  }

  KeyPrefix GetSeparator(size_t slot) const {
    return MakeKeyPrefix(directories[slot], hashes[slot]);
  }

  void SetSlot(size_t slot, KeyPrefix separator, Page* child) {
    directories[slot] = static_cast<DirectoryKey>(separator >> 64);
    hashes[slot] = static_cast<NameHash>(separator);
    children[slot] = child;
  }

  // Returns the last slot whose separator is at most `prefix`. Two rounds of independent
  // comparisons have no branch to mispredict, and a shorter dependency chain than a binary search.
  size_t FindSlot(KeyPrefix prefix) const {
    const size_t group = kGroupSize * CountSeparators<kFanout / kGroupSize>(0, kGroupSize, prefix);
    return std::min<size_t>(group + CountSeparators<kGroupSize>(group, 1, prefix), slot_count - 1);
  }

  // Returns true if every key with `prefix` below this page belongs below child `slot`.
  bool IsOnlySlotOf(size_t slot, KeyPrefix prefix) const {
    const size_t next_slot = (slot + 1) % kFanout;
    return (slot < slot_count) & ((slot == 0) | (GetSeparator(slot) < prefix)) &
           ((next_slot == 0) | (prefix < GetSeparator(next_slot)));
  }

  // Counts the separators at most `prefix` among `kCount` slots that start at `begin` and are
  // `stride` apart, except for the first.
  template <size_t kCount>
  size_t CountSeparators(size_t begin, size_t stride, KeyPrefix prefix) const {
    size_t count = 0;
#pragma GCC unroll 8
    for (size_t index = 1; index < kCount; ++index) {
      count += GetSeparator(begin + index * stride) <= prefix;
    }
    return count;
  }

  // The functions below transfer references to children, and change no reference count.
  void InsertSlot(size_t slot, KeyPrefix separator, Page* child) {
    for (size_t index = slot_count++; index > slot; --index) {
      SetSlot(index, GetSeparator(index - 1), children[index - 1]);
    }
    SetSlot(slot, separator, child);
  }

  void RemoveSlot(size_t slot) {
    for (; slot + 1 < slot_count; ++slot) {
      SetSlot(slot, GetSeparator(slot + 1), children[slot + 1]);
    }
    Truncate(slot);
  }

  void Truncate(size_t count) {
    while (slot_count > count) SetSlot(--slot_count, ~KeyPrefix{0}, nullptr);
  }

  void AppendSlots(const InnerPage& source, size_t begin) {
    for (size_t slot = begin; slot < source.slot_count; ++slot) {
      SetSlot(slot_count++, source.GetSeparator(slot), source.children[slot]);
    }
  }

  std::array<DirectoryKey, kFanout> directories;
  std::array<NameHash, kFanout> hashes;
  std::array<Page*, kFanout> children;
};

}  // namespace ridgeway::tree
