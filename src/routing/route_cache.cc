#include "routing/route_cache.h"

#include "base/path.h"

namespace ridgeway {

bool RouteCache::IsCovered(uint64_t hash_seed, const RouteKey& key) const {
  if (is_fully_covered_) return true;
  return std::ranges::any_of(SplitPrefixes(key.directory), [&](const PathPrefix& prefix) {
    const auto ranges = scopes_.find(prefix.hash);
    if (ranges == scopes_.end()) return false;
    if (prefix.next_name.empty()) return true;  // Each scope has all fragments of its directory.
    const NameHash hash = HashName(hash_seed, prefix.next_name);
    return std::ranges::any_of(ranges->second,
                               [hash](HashRange range) { return range.Contains(hash); });
  });
}

bool RouteCache::InsertRoute(PrefixHash prefix_hash, const CompactRoute& route, Source source) {
  FragmentList& fragments = routes_.FindOrAddFragments(prefix_hash);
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
  FragmentList& fragments = routes_.FindOrAddFragments(choice.prefix_hash);
  const CompactRoute* const route = fragments.Find(choice.hash);
  if (route == nullptr || !HaveSameOwner(*route, choice.route)) return;
  fragments.RemoveItem(choice.hash);
  --route_count_;
}

void RouteCache::RemoveHidingRoutes(uint64_t hash_seed, const RouteKey& key,
                                    const pb::Route& owner) {
  if (!HasPathPrefix(key.directory, owner.prefix()) ||
      !ToCompactRoute(owner).range.Contains(GetFragmentHash(hash_seed, key, owner.prefix()))) {
    return;
  }
  const PrefixHash owner_hash = HashPrefix(owner.prefix());
  const PathPrefixes prefixes = SplitPrefixes(key.directory);
  for (const auto* prefix = std::ranges::find(prefixes, owner_hash, &PathPrefix::hash);
       prefix != prefixes.end(); ++prefix) {
    const NameHash hash = prefix->HashNextName(hash_seed, key.hash);
    const FragmentList* const fragments = routes_.FindFragments(prefix->hash);
    const CompactRoute* const route = fragments != nullptr ? fragments->Find(hash) : nullptr;
    if (route != nullptr &&
        (prefix->hash != owner_hash || route->directory_id != owner.directory_id())) {
      RemoveRoute({prefix->hash, hash, *route});
    }
  }
}

void RouteCache::MarkWithdrawn(PrefixHash prefix_hash, const CompactRoute& withdrawn) {
  const FragmentList* const fragments = routes_.FindFragments(prefix_hash);
  if (fragments == nullptr) return;
  if (withdrawn_routes_.size() >= max_route_count_) withdrawn_routes_.clear();
  for (const CompactRoute& route : fragments->items()) {
    if (route.version <= withdrawn.version && route.range.first <= withdrawn.range.last &&
        route.range.last >= withdrawn.range.first) {
      withdrawn_routes_.insert(GetRouteId({.prefix_hash = prefix_hash, .route = route}));
    }
  }
}

void RouteCache::AddScope(PrefixHash prefix_hash, HashRange range) {
  is_fully_covered_ |= prefix_hash == kRootPrefixHash && range.IsFull();
  auto& ranges = scopes_[prefix_hash];
  if (std::ranges::find(ranges, range) != ranges.end()) return;
  ranges.push_back(range);
  ++scope_count_;
}

void RouteCache::ClearIfFull() {
  if (route_count_ + scope_count_ > max_route_count_) Clear();
}

void RouteCache::Clear() {
  routes_.Clear();
  scopes_.clear();
  withdrawn_routes_.clear();
  is_fully_covered_ = false;
  route_count_ = scope_count_ = 0;
}

}  // namespace ridgeway
