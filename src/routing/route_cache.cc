#include "routing/route_cache.h"

#include <absl/container/btree_map.h>

#include "base/path.h"

namespace ridgeway {

bool RouteCache::IsCovered(uint64_t hash_seed, const RouteKey& key) const {
  if (is_fully_covered_) return true;
  return std::ranges::any_of(SplitPrefixes(key.directory), [&](const PathPrefix& prefix) {
    const auto found = scopes_.find(prefix.hash);
    if (found == scopes_.end()) return false;
    const Coverage& coverage = found->second;
    return (prefix.next_name.empty() ? coverage.entries : coverage.descendants)
               .Find(prefix.HashNextName(hash_seed, key.hash)) != nullptr;
  });
}

bool RouteCache::InsertRoute(PrefixHash prefix_hash, const CompactRoute& route, Source source) {
  PrefixTable::Directory& directory = routes_.FindOrAddDirectory(prefix_hash);
  directory.generation = generation_;
  FragmentList& fragments = directory.fragments;
  const size_t previous_count = fragments.items().size();
  const bool is_inserted = fragments.Insert(route, [&](const CompactRoute& existing) {
    if (IsHint(existing)) return !HaveSameOwner(existing, route);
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
    routes_.ExpandHints(prefix->hash);
    const FragmentList* const fragments = routes_.FindFragments(prefix->hash);
    const CompactRoute* const route = fragments != nullptr ? fragments->Find(hash) : nullptr;
    if (route != nullptr &&
        (prefix->hash != owner_hash || route->directory_id != owner.directory_id())) {
      RemoveRoute({prefix->hash, hash, *route});
    }
  }
}

void RouteCache::MarkWithdrawn(PrefixHash prefix_hash, const CompactRoute& withdrawn) {
  routes_.ExpandHints(prefix_hash);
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

size_t RouteCache::AddScope(const pb::RouteScope& scope,
                            absl::FunctionRef<void(PrefixHash, const CompactRoute&)> insert_route,
                            bool adds_new_hints) {
  if (++generation_ >> PrefixTable::kGenerationBitCount != 0) Clear();
  const size_t previous_count = route_count_;
  size_t added_count = 0;
  const auto add_hints = [&](PrefixHash prefix_hash, std::span<const CompactRoute> hints) {
    if (adds_new_hints && routes_.TryAddHints(prefix_hash, hints, generation_)) {
      added_count += hints.size();
      route_count_ += hints.size();
      return;
    }
    for (const CompactRoute& hint : hints) insert_route(prefix_hash, hint);
  };
  if (!DecodePackedRoutes(scope.packed_routes(), insert_route) ||
      !DecodeHintedDirectories(scope.packed_hints(), add_hints)) {
    return added_count;
  }
  loaded_count_ += route_count_ - std::min(route_count_, previous_count);
  const HashRange range{scope.first_hash(), scope.last_hash()};
  Coverage& coverage = scopes_[scope.prefix_hash()];
  scope_count_ -= coverage.CountScopes();
  AddRange(scope.is_range_limited() ? range : HashRange(), coverage.entries);
  if (!scope.omits_descendants()) AddRange(range, coverage.descendants);
  scope_count_ += coverage.CountScopes();
  is_fully_covered_ |= scope.prefix_hash() == kRootPrefixHash && range.IsFull();
  return added_count;
}

void RouteCache::AddRange(HashRange range, HashRangeMap<Scope>& scopes) const {
  if (range.first > range.last) return;
  scopes.Insert({range, generation_}, [](const Scope&) { return true; });
}

uint32_t RouteCache::FindOldestRetainedGeneration() const {
  absl::btree_map<uint32_t, size_t> counts;
  for (const PrefixTable::Directory& directory : routes_.directories()) {
    counts[directory.generation] += directory.fragments.items().size();
  }
  for (const auto& [prefix_hash, coverage] : scopes_) {
    for (const Scope& scope : coverage.entries.items()) ++counts[scope.generation];
    for (const Scope& scope : coverage.descendants.items()) ++counts[scope.generation];
  }
  size_t remaining_count = route_count_ + scope_count_;
  for (const auto& [generation, count] : counts) {
    if (remaining_count <= max_route_count_ - max_route_count_ / 16) return generation;
    remaining_count -= count;
  }
  return generation_ + 1;
}

void RouteCache::EvictIfFull() {
  if (route_count_ + scope_count_ <= max_route_count_) return;
  routes_.ExpandAllHints();
  const uint32_t generation = FindOldestRetainedGeneration();
  is_too_small_ = std::exchange(loaded_count_, 0) > max_route_count_ / 32;
  routes_.RemoveGenerationsBefore(generation);
  route_count_ = scope_count_ = 0;
  for (const PrefixTable::Directory& directory : routes_.directories()) {
    route_count_ += directory.fragments.items().size();
  }
  const auto is_evicted = [generation](const Scope& scope) {
    return scope.generation < generation;
  };
  for (auto& [prefix_hash, coverage] : scopes_) {
    coverage.entries.Remove({}, is_evicted);
    coverage.descendants.Remove({}, is_evicted);
    scope_count_ += coverage.CountScopes();
  }
  absl::erase_if(scopes_, [](const auto& item) { return item.second.CountScopes() == 0; });
  is_fully_covered_ = false;
}

void RouteCache::Clear() {
  routes_.Clear();
  generation_ = 0;
  scopes_.clear();
  withdrawn_routes_.clear();
  is_fully_covered_ = is_too_small_ = false;
  route_count_ = scope_count_ = loaded_count_ = 0;
}

}  // namespace ridgeway
