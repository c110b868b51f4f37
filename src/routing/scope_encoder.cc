#include "routing/scope_encoder.h"

#include <set>

namespace ridgeway {

ScopeEncoder::ScopeEncoder(std::string_view directory, std::vector<Boundary> enclosing,
                           std::vector<Boundary> descendants)
    : prefix_hash_(HashPrefix(directory)),
      enclosing_(std::move(enclosing)),
      descendants_(std::move(descendants)),
      route_offsets_{0} {
  std::ranges::stable_sort(descendants_, {}, &Boundary::child_hash);
  for (const Boundary& boundary : descendants_) {
    route_offsets_.push_back(route_offsets_.back() + boundary.fragments.size());
  }
}

std::pair<size_t, size_t> ScopeEncoder::FindDescendants(HashRange range) const {
  const auto begin = std::ranges::lower_bound(descendants_, range.first, {}, &Boundary::child_hash);
  const auto end = std::ranges::upper_bound(descendants_, range.last, {}, &Boundary::child_hash);
  return {begin - descendants_.begin(), end - descendants_.begin()};
}

std::optional<HashRange> ScopeEncoder::FindRange(NameHash hash) const {
  for (NameHash mask = kMaxNameHash;; mask >>= 1) {
    const HashRange range{hash & ~mask, hash | mask};
    const auto [begin, end] = FindDescendants(range);
    if (route_offsets_[end] - route_offsets_[begin] <= kMaxScopeRouteCount) return range;
    if (mask == 0) return std::nullopt;
  }
}

const pb::RouteScope& ScopeEncoder::GetScope(std::optional<HashRange> range) const {
  const HashRange bounds = range.value_or(HashRange{.first = 1, .last = 0});
  const auto [position, is_new] = scopes_.try_emplace({bounds.first, bounds.last});
  pb::RouteScope& scope = position->second;
  if (!is_new) return scope;

  scope.set_prefix_hash(prefix_hash_);
  scope.set_first_hash(bounds.first);
  scope.set_last_hash(bounds.last);
  std::set<ShardId> shards;
  const auto append_boundary = [&](const Boundary& boundary) {
    AppendPackedRoutes(boundary.prefix_hash, boundary.fragments, *scope.mutable_packed_routes());
    for (const CompactRoute& route : boundary.fragments) {
      if (scope.shards_size() < kMaxScopeShardCount && shards.insert(route.shard).second) {
        scope.add_shards(route.shard);
      }
    }
  };
  std::ranges::for_each(enclosing_, append_boundary);
  if (range) {
    const auto [begin, end] = FindDescendants(*range);
    std::ranges::for_each(std::span(descendants_).subspan(begin, end - begin), append_boundary);
  }
  return scope;
}

}  // namespace ridgeway
