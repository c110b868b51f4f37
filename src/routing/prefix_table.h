#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "routing/fragment_list.h"
#include "routing/hint_table.h"

namespace ridgeway {

// A hash table from the PrefixKey of a prefix hash to the fragments of that directory: an index
// with linear probing over a dense array. Unlike a general hash map, it exposes each memory access
// of a lookup, so that the cache misses of several lookups can overlap. A prefix that is absent, as
// most prefixes of a path are, costs one cache line.
//
// A directory is either here or in hints(), from which its first change moves it.
class PrefixTable {
 public:
  static constexpr int kGenerationBitCount = 64 - kPrefixKeyBitCount;

  struct Directory {
    PrefixKey key : kPrefixKeyBitCount = 0;
    uint64_t generation : kGenerationBitCount = 0;  // See RouteCache.
    FragmentList fragments;
  };

  // `random` selects the load factor at which the table grows. All clients receive the same routes
  // at the same time, and those of one process must not all rehash together.
  explicit PrefixTable(uint64_t random) : max_load_percent_(35 + random % 36) { Rehash(); }

  const HintTable& hints() const { return hints_; }

  // See HintTable::TryAdd. Also returns false if the directory is not new.
  bool TryAddHints(PrefixHash prefix_hash, std::span<const CompactRoute> hints,
                   uint32_t generation) {
    return FindIndex(prefix_hash) == kAbsent && hints_.TryAdd(prefix_hash, hints, generation);
  }

  // Each moves directories out of hints(), and invalidates earlier results.
  void ExpandHints(PrefixHash prefix_hash) {
    if (hints_.FindPieces(prefix_hash) != nullptr) FindOrAddDirectory(prefix_hash);
  }
  void ExpandAllHints();

  void PrefetchSlot(PrefixHash prefix_hash) const {
    PrefetchLine(&slots_[prefix_hash & mask_]);
    hints_.PrefetchSlot(prefix_hash);
  }

  // Starts to load the directory of `prefix_hash`. Returns false if it is certainly absent.
  bool PrefetchDirectory(PrefixHash prefix_hash) const {
    const size_t index = Probe(prefix_hash, [](size_t) { return true; });
    if (index != kAbsent) PrefetchBytes(&directories_[index], sizeof(Directory));
    const HintTable::Piece* const pieces = hints_.FindPieces(prefix_hash);
    if (pieces != nullptr) PrefetchLine(pieces);
    return index != kAbsent || pieces != nullptr;
  }

  // Returns nullptr or an empty list for a prefix without routes, or with only hints().
  const FragmentList* FindFragments(PrefixHash prefix_hash) const {
    const size_t index = FindIndex(prefix_hash);
    return index == kAbsent ? nullptr : &directories_[index].fragments;
  }

  // Invalidates earlier results. Lists that are empty at the next rehash are removed.
  Directory& FindOrAddDirectory(PrefixHash prefix_hash);
  FragmentList& FindOrAddFragments(PrefixHash prefix_hash) {
    return FindOrAddDirectory(prefix_hash).fragments;
  }

  std::span<const Directory> directories() const { return directories_; }

  void RemoveGenerationsBefore(uint32_t generation);

  void Clear();

 private:
  static constexpr size_t kAbsent = SIZE_MAX;

  uint32_t GetTag(PrefixHash prefix_hash) const {
    return GetPrefixKey(prefix_hash) >> (kPrefixKeyBitCount - 32) & ~mask_;
  }

  // Returns the first index in `directories_` that has the tag of `prefix_hash` and `is_match`.
  template <typename Predicate>
  size_t Probe(PrefixHash prefix_hash, Predicate is_match) const {
    for (uint32_t position = prefix_hash; slots_[position & mask_] != 0; ++position) {
      const uint32_t number = slots_[position & mask_] ^ GetTag(prefix_hash);
      if (number <= mask_ && is_match(number - 1)) return number - 1;
    }
    return kAbsent;
  }

  size_t FindIndex(PrefixHash prefix_hash) const {
    return Probe(prefix_hash, [&](size_t index) {
      return directories_[index].key == GetPrefixKey(prefix_hash);
    });
  }

  size_t GetCapacity() const { return (size_t{mask_} + 1) * max_load_percent_ / 100; }
  void AddSlot(size_t index);
  void Rehash();

  // 0 if free. Otherwise 1 + an index in `directories_` in the bits of `mask_`, and a tag above.
  std::vector<uint32_t> slots_;
  std::vector<Directory> directories_;
  uint32_t mask_ = 0;
  uint32_t max_load_percent_;
  HintTable hints_;
};

}  // namespace ridgeway
