#include "routing/hint_table.h"

#include <algorithm>
#include <utility>

#include "routing/route_hints.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxFragmentCount = 32;  // A search is linear.
constexpr size_t kMaxPieceCount = 1 << 20;
constexpr size_t kMinSlotCount = 2048;  // For one scope.

}  // namespace

bool HintTable::TryAdd(PrefixHash prefix_hash, std::span<const CompactRoute> hints,
                       uint32_t generation) {
  const auto is_unordered = [](const CompactRoute& left, const CompactRoute& right) {
    return left.range.last >= right.range.first;
  };
  if (hints.size() > kMaxFragmentCount || pieces_.size() > kMaxPieceCount ||
      std::ranges::adjacent_find(hints, is_unordered) != hints.end()) {
    return false;
  }
  if (used_slot_count_ >= slots_.size() * 3 / 4) Grow();
  uint64_t& slot = slots_[FindSlot(prefix_hash)];
  if (slot != 0) return false;
  if (pieces_.empty()) pieces_.resize(kTakenOffset + 1);
  if (generations_.empty() || generations_.back().second != generation)
    generations_.emplace_back(pieces_.size(), generation);
  slot = GetPrefixKey(prefix_hash) << kOffsetBitCount | pieces_.size();
  ++used_slot_count_;
  NameHash next_hash = 0;
  for (const CompactRoute& hint : hints) {
    if (hint.range.first != next_hash) pieces_.push_back({.last_hash = hint.range.first - 1});
    pieces_.push_back({hint.range.last, hint.shard});
    next_hash = hint.range.last + 1;
  }
  if (next_hash != 0) pieces_.emplace_back();
  return true;
}

void HintTable::Grow() {
  const size_t slot_count = std::max(2 * slots_.size(), kMinSlotCount);
  for (const uint64_t slot : std::exchange(slots_, std::vector<uint64_t>(slot_count))) {
    if (slot != 0) slots_[FindSlot(slot >> kOffsetBitCount)] = slot;
  }
}

std::optional<CompactRoute> HintTable::FindHint(const Piece* pieces, NameHash hash) {
  NameHash first_hash = 0;
  for (; pieces->last_hash < hash; ++pieces) first_hash = pieces->last_hash + 1;
  if (pieces->shard == 0) return std::nullopt;
  return CompactRoute{.directory_id = kHintDirectoryId,
                      .range = {first_hash, pieces->last_hash},
                      .shard = pieces->shard};
}

std::optional<HintTable::Directory> HintTable::TakeDirectory(PrefixHash prefix_hash) {
  const Piece* const pieces = FindPieces(prefix_hash);
  if (pieces == nullptr) return std::nullopt;
  uint64_t& slot = slots_[FindSlot(prefix_hash)];
  const auto next_generation = std::ranges::upper_bound(generations_, slot & kOffsetMask, {},
                                                        &std::pair<uint32_t, uint32_t>::first);
  slot = (slot & ~kOffsetMask) | kTakenOffset;
  Directory directory{.generation = std::prev(next_generation)->second};
  for (const Piece* piece = pieces;; ++piece) {
    if (const std::optional<CompactRoute> hint = FindHint(pieces, piece->last_hash))
      directory.fragments.Insert(*hint, [](const CompactRoute&) { return true; });
    if (piece->last_hash == kMaxNameHash) return directory;
  }
}

std::vector<PrefixKey> HintTable::ListKeys() const {
  std::vector<PrefixKey> keys;
  for (const uint64_t slot : slots_) {
    if ((slot & kOffsetMask) > kTakenOffset) keys.push_back(slot >> kOffsetBitCount);
  }
  return keys;
}

}  // namespace ridgeway
