#include "routing/route_cache.h"

#include "base/path.h"

namespace ridgeway {
namespace {

struct Prefix {
  PrefixHash hash;
  std::string_view next_name;  // Empty for the whole path.
};

// Returns every prefix of `path`, the shortest first.
absl::InlinedVector<Prefix, 16> SplitPrefixes(std::string_view path) {
  absl::InlinedVector<Prefix, 16> prefixes;
  PrefixHash hash = kRootPrefixHash;
  while (path.size() > 1) {
    const std::string_view name = GetFirstComponent(path.substr(1));
    prefixes.push_back({hash, name});
    hash = ExtendPrefixHash(hash, name);
    path.remove_prefix(name.size() + 1);
  }
  prefixes.push_back({hash, {}});
  return prefixes;
}

NameHash GetChildHash(uint64_t hash_seed, const RouteKey& key, const Prefix& prefix) {
  return prefix.next_name.empty() ? key.hash : HashName(hash_seed, prefix.next_name);
}

}  // namespace

RouteChoice RouteCache::FindRoute(uint64_t hash_seed, const RouteKey& key) const {
  const auto prefixes = SplitPrefixes(key.directory);
  for (const Prefix& prefix : prefixes) routes_.prefetch(prefix.hash);
  for (size_t depth = prefixes.size(); depth-- > 0;) {
    const auto fragments = routes_.find(prefixes[depth].hash);
    if (fragments == routes_.end()) continue;
    const NameHash hash = GetChildHash(hash_seed, key, prefixes[depth]);
    if (const CompactRoute* route = fragments->second.Find(hash)) {
      return {fragments->first, hash, *route};
    }
  }
  return {.hash = GetChildHash(hash_seed, key, prefixes.front())};
}

bool RouteCache::IsCovered(uint64_t hash_seed, const RouteKey& key) const {
  if (is_fully_covered_) return true;
  return std::ranges::any_of(SplitPrefixes(key.directory), [&](const Prefix& prefix) {
    const auto ranges = scopes_.find(prefix.hash);
    if (ranges == scopes_.end()) return false;
    if (prefix.next_name.empty()) return true;  // Each scope has all fragments of its directory.
    const NameHash hash = HashName(hash_seed, prefix.next_name);
    return std::ranges::any_of(ranges->second,
                               [hash](HashRange range) { return range.Contains(hash); });
  });
}

bool RouteCache::InsertRoute(PrefixHash prefix_hash, const CompactRoute& route, Source source) {
  FragmentList& fragments = routes_[prefix_hash];
  const size_t previous_count = fragments.items().size();
  const bool is_inserted = fragments.Insert(route, [&](const CompactRoute& existing) {
    if (existing.version < route.version) return true;
    return source == Source::kShard &&
           (existing.version == route.version || existing.directory_id != route.directory_id);
  });
  route_count_ += fragments.items().size() - previous_count;
  return is_inserted;
}

void RouteCache::RemoveRoute(const RouteChoice& choice) {
  const auto fragments = routes_.find(choice.prefix_hash);
  if (fragments == routes_.end()) return;
  const CompactRoute* const route = fragments->second.Find(choice.hash);
  if (route == nullptr || !HaveSameOwner(*route, choice.route)) return;
  fragments->second.RemoveItem(choice.hash);
  --route_count_;
  if (fragments->second.items().empty()) routes_.erase(fragments);
}

void RouteCache::AddScope(PrefixHash prefix_hash, HashRange range) {
  is_fully_covered_ |= prefix_hash == kRootPrefixHash && range.IsFull();
  auto& ranges = scopes_[prefix_hash];
  if (std::ranges::find(ranges, range) != ranges.end()) return;
  ranges.push_back(range);
  ++scope_count_;
}

void RouteCache::ClearIfFull() {
  if (route_count_ + scope_count_ > max_route_count_) *this = RouteCache(max_route_count_);
}

}  // namespace ridgeway
