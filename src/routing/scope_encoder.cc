#include "routing/scope_encoder.h"

#include <set>

namespace ridgeway {

ScopeEncoder::ScopeEncoder(std::string_view directory, HashRange bounds,
                           std::vector<Boundary> enclosing, std::vector<Boundary> descendants)
    : prefix_hash_(HashPrefix(directory)),
      bounds_(bounds),
      enclosing_(std::move(enclosing)),
      descendants_(std::move(descendants)) {
  std::ranges::stable_sort(descendants_, {}, &Boundary::child_hash);
  CutRanges();
}

// Each range is as wide as possible, so that a client needs few queries for the whole table.
void ScopeEncoder::CutRanges() {
  int64_t first_hash = bounds_.first;
  size_t range_bytes = 0;
  const auto end_range_before = [&](int64_t end_hash) {
    if (first_hash < end_hash) {
      ranges_.push_back({static_cast<NameHash>(first_hash), static_cast<NameHash>(end_hash - 1)});
    }
    first_hash = end_hash;
    range_bytes = 0;
  };
  std::string child_routes;
  for (auto next = descendants_.begin(); next != descendants_.end(); child_routes.clear()) {
    const NameHash child_hash = next->child_hash;
    for (; next != descendants_.end() && next->child_hash == child_hash; ++next) {
      AppendPackedRoutes(next->prefix_hash, next->fragments, child_routes);
    }
    if (range_bytes + child_routes.size() > kMaxScopeBytes) end_range_before(child_hash);
    if (child_routes.size() > kMaxScopeBytes) {
      ++first_hash;
    } else {
      range_bytes += child_routes.size();
    }
  }
  end_range_before(int64_t{bounds_.last} + 1);
}

std::pair<size_t, size_t> ScopeEncoder::FindDescendants(HashRange range) const {
  const auto begin = std::ranges::lower_bound(descendants_, range.first, {}, &Boundary::child_hash);
  const auto end = std::ranges::upper_bound(descendants_, range.last, {}, &Boundary::child_hash);
  return {begin - descendants_.begin(), end - descendants_.begin()};
}

std::optional<HashRange> ScopeEncoder::FindRange(NameHash hash) const {
  const auto range = std::ranges::lower_bound(ranges_, hash, {}, &HashRange::last);
  return range != ranges_.end() && range->Contains(hash) ? std::optional(*range) : std::nullopt;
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
