#include "routing/scope_cache.h"

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

// 100,000 routes take about 130 entries in each encoding.
constexpr size_t kMaxEntryCount = 512;

}  // namespace

const ScopeCache::Entry* ScopeCache::FindEntry(std::string_view directory, NameHash hash,
                                               bool permits_hints) const {
  const auto found = entries_.find(directory);
  if (found == entries_.end()) return nullptr;
  const auto entry = std::ranges::find_if(found->second, [&](const Entry& item) {
    return item.range.Contains(hash) && item.permits_hints == permits_hints;
  });
  return entry == found->second.end() ? nullptr : &*entry;
}

const ScopeCache::Entry& ScopeCache::AddEntry(std::string_view directory, Entry entry) {
  if (entry_count_ == kMaxEntryCount) {
    entries_.clear();
    entry_count_ = 0;
  }
  ++entry_count_;
  return entries_[std::string(directory)].emplace_back(std::move(entry));
}

void ScopeCache::InvalidatePrefix(std::string_view prefix) {
  HashRange changed_range;
  for (std::string_view directory = prefix; !entries_.empty();
       directory = GetParentPath(directory)) {
    if (const auto found = entries_.find(directory); found != entries_.end()) {
      entry_count_ -= std::erase_if(
          found->second, [&](const Entry& entry) { return entry.range.Overlaps(changed_range); });
      if (found->second.empty()) entries_.erase(found);
    }
    if (directory.size() <= 1) return;
    changed_range.first = changed_range.last = HashName(hash_seed_, GetBaseName(directory));
  }
}

}  // namespace ridgeway
