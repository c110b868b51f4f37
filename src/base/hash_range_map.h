#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

#include "base/name_hash.h"

namespace ridgeway {

// Items with disjoint hash ranges, in order and possibly with gaps. `Item` has a HashRange `range`.
// Neighbours are never joined: some maps are stored, and replicas compare their digests.
template <typename Item>
class HashRangeMap {
 public:
  std::span<const Item> items() const { return items_; }

  // Returns nullptr in a gap.
  const Item* Find(NameHash hash) const {
    const Item* const item = FindFirstEndingAtOrAfter(hash);
    return item != items_.end() && item->range.Contains(hash) ? item : nullptr;
  }

  // Gives `item` the hashes of its range that are in a gap, or in an item for which
  // `is_superseded` returns true. Returns false if there were none.
  template <typename Predicate>
  bool Insert(const Item& item, Predicate is_superseded) {
    return Replace(item.range, &item, is_superseded);
  }

  // Removes the hashes of `range` from the items for which `is_removed` returns true.
  template <typename Predicate>
  void Remove(HashRange range, Predicate is_removed) {
    Replace(range, nullptr, is_removed);
  }

  // Removes the item that holds `hash`, which must exist.
  void RemoveItem(NameHash hash) { items_.erase(FindFirstEndingAtOrAfter(hash)); }

 private:
  using Items = absl::InlinedVector<Item, 1>;

  // Appends the hashes of `item` from `first` to `last`, if there are any. The bounds are signed so
  // that they can lie one step outside the range of NameHash.
  static bool AppendPart(const Item* item, int64_t first, int64_t last, Items& output) {
    if (item == nullptr) return false;
    first = std::max<int64_t>(first, item->range.first);
    last = std::min<int64_t>(last, item->range.last);
    if (first > last) return false;
    output.emplace_back(*item).range = {static_cast<NameHash>(first), static_cast<NameHash>(last)};
    return true;
  }

  const Item* FindFirstEndingAtOrAfter(NameHash hash) const {
    return std::ranges::partition_point(
        items_, [hash](const Item& item) { return item.range.last < hash; });
  }

  // Cuts `range` out of the superseded items, and fills its gaps with `item` unless that is null.
  template <typename Predicate>
  bool Replace(HashRange range, const Item* item, Predicate is_superseded) {
    const Item* const begin = FindFirstEndingAtOrAfter(range.first);
    const Item* end = begin;
    Items replacement;
    bool is_inserted = false;
    int64_t next_hash = range.first;
    for (; end != items_.end() && end->range.Overlaps(range); ++end) {
      if (is_superseded(*end)) {
        AppendPart(end, 0, int64_t{range.first} - 1, replacement);
        continue;
      }
      is_inserted |= AppendPart(item, next_hash, int64_t{end->range.first} - 1, replacement);
      replacement.push_back(*end);
      next_hash = int64_t{end->range.last} + 1;
    }
    is_inserted |= AppendPart(item, next_hash, kMaxNameHash, replacement);
    if (item != nullptr && !is_inserted) return false;
    if (end != begin && is_superseded(end[-1])) {
      AppendPart(end - 1, int64_t{range.last} + 1, kMaxNameHash, replacement);
    }
    items_.insert(items_.erase(begin, end), replacement.begin(), replacement.end());
    return is_inserted;
  }

  Items items_;
};

}  // namespace ridgeway
