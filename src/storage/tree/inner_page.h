#pragma once

#include <array>
#include <cstdint>

#include "storage/tree/page.h"

namespace ridgeway::tree {

// A page of children and the separators between them. Inner pages are never serialized.
//
// Separator N is at least every key prefix below child N - 1, and at most every key prefix below
// child N. It has no name, so colliding keys may lie on both sides of it. Separator 0 is unused.
struct InnerPage : Page {
  static constexpr size_t kFanout = 32;

  InnerPage() { size_bytes = sizeof(InnerPage); }

  KeyPrefix GetSeparator(size_t slot) const {
    return MakeKeyPrefix(directories[slot], hashes[slot]);
  }

  void SetSlot(size_t slot, KeyPrefix separator, Page* child) {
    directories[slot] = static_cast<DirectoryKey>(separator >> 64);
    hashes[slot] = static_cast<NameHash>(separator);
    children[slot] = child;
  }

  // Returns the last slot whose separator is at most `prefix`. The comparisons are unpredictable,
  // so they select without branching.
  size_t FindSlot(KeyPrefix prefix) const {
    size_t slot = 0;
    for (size_t count = slot_count; count > 1; count -= count / 2) {
      slot += count / 2 & -static_cast<size_t>(GetSeparator(slot + count / 2) <= prefix);
    }
    return slot;
  }

  // These three transfer references to children, and change no reference count.
  void InsertSlot(size_t slot, KeyPrefix separator, Page* child) {
    for (size_t index = slot_count++; index > slot; --index) {
      SetSlot(index, GetSeparator(index - 1), children[index - 1]);
    }
    SetSlot(slot, separator, child);
  }

  void RemoveSlot(size_t slot) {
    for (--slot_count; slot < slot_count; ++slot) {
      SetSlot(slot, GetSeparator(slot + 1), children[slot + 1]);
    }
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
