#include "routing/route_search.h"

#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway {

RouteSearch::RouteSearch(const PrefixTable& table, uint64_t hash_seed, const RouteKey& key)
    : table_(table),
      hash_seed_(hash_seed),
      key_hash_(key.hash),
      prefixes_(SplitPrefixes(key.directory)),
      remaining_count_(prefixes_.size()) {
  for (const PathPrefix& prefix : prefixes_) table_.PrefetchSlot(prefix.hash);
  if (!IsTrashPath(key.directory)) return;
  if (const auto trashed = ParseTrashPath(key.directory)) trash_shard_ = trashed->id.shard;
}

void RouteSearch::PrefetchDirectory() {
  while (remaining_count_ > 0 && !table_.PrefetchDirectory(prefixes_[remaining_count_ - 1].hash)) {
    --remaining_count_;
  }
}

void RouteSearch::PrefetchFragments() {
  if (!FindNextDirectory() || fragments_ == nullptr) return;
  const std::span<const CompactRoute> fragments = GetLikelyFragments();
  PrefetchBytes(fragments.data(), fragments.size_bytes());
}

// The trash is not below the root: /../trash-SHARD names its owner.
RouteChoice RouteSearch::FindRoute() {
  const RouteChoice choice = FindLongestPrefix();
  if (trash_shard_ == kControllerGroup || choice.prefix_hash != kRootPrefixHash) return choice;
  const PathPrefix& trash_root = prefixes_[2];
  return {trash_root.hash,
          trash_root.HashNextName(hash_seed_, key_hash_),
          {GetTrashRootId(trash_shard_), kTrashRootVersion, {}, trash_shard_}};
}

RouteChoice RouteSearch::FindLongestPrefix() {
  for (bool is_found = fragments_ != nullptr || hints_ != nullptr || FindNextDirectory(); is_found;
       is_found = FindNextDirectory()) {
    const PrefixHash prefix_hash = prefixes_[remaining_count_].hash;
    if (hints_ != nullptr) {
      if (const auto hint = HintTable::FindHint(hints_, hash_)) return {prefix_hash, hash_, *hint};
      continue;
    }
    for (const CompactRoute& route : GetLikelyFragments()) {
      if (route.range.Contains(hash_)) return {prefix_hash, hash_, route};
    }
    if (const CompactRoute* route = fragments_->Find(hash_)) return {prefix_hash, hash_, *route};
  }
  return {.hash = prefixes_.front().HashNextName(hash_seed_, key_hash_)};
}

bool RouteSearch::FindNextDirectory() {
  while (remaining_count_ > 0) {
    const PathPrefix& prefix = prefixes_[--remaining_count_];
    fragments_ = table_.FindFragments(prefix.hash);
    hints_ = fragments_ == nullptr ? table_.hints().FindPieces(prefix.hash) : nullptr;
    if (fragments_ == nullptr && hints_ == nullptr) continue;
    hash_ = prefix.HashNextName(hash_seed_, key_hash_);
    return true;
  }
  return false;
}

std::span<const CompactRoute> RouteSearch::GetLikelyFragments() const {
  constexpr size_t kMaxCount = 5;
  const std::span<const CompactRoute> fragments = fragments_->items();
  if (fragments.size() <= kMaxCount) return fragments;
  const size_t middle = std::clamp<size_t>(hash_ * fragments.size() >> 32, kMaxCount / 2,
                                           fragments.size() - 1 - kMaxCount / 2);
  return fragments.subspan(middle - kMaxCount / 2, kMaxCount);
}

}  // namespace ridgeway
