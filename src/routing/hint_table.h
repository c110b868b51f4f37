#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "routing/fragment_list.h"

namespace ridgeway {

// The directories whose routes are still the hints of a scope, in a quarter of the memory that a
// PrefixTable needs for them. A new client of a large cluster loads tens of thousands within a
// second. A directory can only be added once, and taken out.
class HintTable {
 public:
  // A directory's pieces cover all hashes, in order.
  struct Piece {
    NameHash last_hash = kMaxNameHash;
    ShardId shard = 0;  // 0 in a gap.
  };

  struct Directory {
    uint32_t generation = 0;
    FragmentList fragments;
  };

  // `hints` are not empty. `generation` never decreases. Returns false if the directory has been
  // added before, if it has many fragments or unordered ones, or if the table is full.
  bool TryAdd(PrefixHash prefix_hash, std::span<const CompactRoute> hints, uint32_t generation);

  void PrefetchSlot(PrefixHash prefix_hash) const {
    if (!slots_.empty()) PrefetchLine(&slots_[prefix_hash & (slots_.size() - 1)]);
  }

  // Returns the first piece, or nullptr.
  const Piece* FindPieces(PrefixHash prefix_hash) const {
    const uint64_t offset = slots_.empty() ? 0 : slots_[FindSlot(prefix_hash)] & kOffsetMask;
    return offset <= kTakenOffset ? nullptr : &pieces_[offset];
  }

  // `pieces` is a result of FindPieces. Returns nothing in a gap.
  static std::optional<CompactRoute> FindHint(const Piece* pieces, NameHash hash);

  std::optional<Directory> TakeDirectory(PrefixHash prefix_hash);

  std::vector<PrefixKey> ListKeys() const;

 private:
  static constexpr int kOffsetBitCount = 64 - kPrefixKeyBitCount;
  static constexpr uint64_t kOffsetMask = (uint64_t{1} << kOffsetBitCount) - 1;
  static constexpr uint64_t kTakenOffset = 1;

  // Returns the slot of `prefix_hash`, or else a free one.
  size_t FindSlot(PrefixHash prefix_hash) const {
    const size_t mask = slots_.size() - 1;
    size_t index = prefix_hash & mask;
    while (slots_[index] != 0 && slots_[index] >> kOffsetBitCount != GetPrefixKey(prefix_hash))
      index = (index + 1) & mask;
    return index;
  }

  void Grow();

  std::vector<uint64_t> slots_;  // 0 if free. Otherwise a key above an offset in `pieces_`.
  std::vector<Piece> pieces_;
  size_t used_slot_count_ = 0;
  std::vector<std::pair<uint32_t, uint32_t>> generations_;  // Each follows its first offset.
};

}  // namespace ridgeway
