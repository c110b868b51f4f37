// The methods of RouteTable that cut it into pb::RouteScopes.

#include <absl/container/flat_hash_set.h>

#include "base/path.h"
#include "routing/route_table.h"

namespace ridgeway {
namespace {

constexpr int kNameHashBitCount = 32;

// Big-endian, so that the order of the bytes is that of the hashes.
void AppendOrderedHash(NameHash hash, std::string& output) {
  for (int shift = kNameHashBitCount - 8; shift >= 0; shift -= 8) {
    output.push_back(static_cast<char>(hash >> shift));
  }
}

// Returns the shortest prefix of `path` that is longer than `prefix`.
std::string_view ExtendPrefix(std::string_view path, std::string_view prefix) {
  return path.substr(0, path.find('/', prefix.size() + 1));
}

std::span<const CompactRoute> SelectFragments(std::span<const CompactRoute> fragments,
                                              HashRange range) {
  return {std::ranges::partition_point(
              fragments, [&](const auto& route) { return route.range.last < range.first; }),
          std::ranges::partition_point(
              fragments, [&](const auto& route) { return route.range.first <= range.last; })};
}

void EncodeRoutes(std::vector<DirectoryRoutes> directories, bool uses_hints,
                  pb::RouteScope& scope) {
  absl::flat_hash_set<ShardId> shards;
  for (const DirectoryRoutes& directory : directories) {
    for (const CompactRoute& route : directory.fragments) {
      if (shards.insert(route.shard).second) scope.add_shards(route.shard);
    }
    if (!uses_hints)
      AppendPackedRoutes(directory.prefix_hash, directory.fragments,
                         *scope.mutable_packed_routes());
  }
  if (uses_hints) scope.set_packed_hints(EncodeRouteHints(std::move(directories)));
}

}  // namespace

void RouteTable::AddRouteScope(const RouteKey& key, const Principal& principal,
                               pb::RouteUpdate& update, uint32_t max_route_count) const {
  if (!IsCanonicalPath(key.directory)) return;
  if (!principal.Permits(key.directory, Access::kRead)) return AddRoutes(key, principal, update);
  const bool permits_hints = max_route_count > 0;
  // A table that fits one scope is sent at once. A second query of each client would cost more.
  const bool is_small = permits_hints && max_route_count < kMaxScopeRouteCount &&
                        GetRouteCount() > kMaxScopeRouteCount;
  for (std::string_view prefix = "/";; prefix = ExtendPrefix(key.directory, prefix)) {
    if (!principal.Permits(prefix, Access::kRead)) continue;
    const RouteKey scope_key{prefix, GetFragmentHash(hash_seed_, key, prefix)};
    ScopeCache::Entry small_entry;
    const ScopeCache::Entry* entry = &small_entry;
    if (is_small) {
      small_entry = EncodeScope(scope_key, kSmallScopeRouteCount, permits_hints);
    } else if (entry = scope_cache_.FindEntry(prefix, scope_key.hash, permits_hints);
               entry == nullptr) {
      entry = &scope_cache_.AddEntry(prefix,
                                     EncodeScope(scope_key, kMaxScopeRouteCount, permits_hints));
    }
    if (entry->is_too_large && prefix.size() < key.directory.size()) continue;
    *update.mutable_scope() = entry->scope;
    return AddScopeOwners(key, prefix, *update.mutable_scope());
  }
}

// Adds the route that leads to `directory`, and puts the shard of `key` first.
void RouteTable::AddScopeOwners(const RouteKey& key, std::string_view directory,
                                pb::RouteScope& scope) const {
  auto& shards = *scope.mutable_shards();
  const auto move_to_front = [&](ShardId shard) {
    if (std::ranges::find(shards, shard) == shards.end()) shards.Add(shard);
    std::iter_swap(shards.begin(), std::ranges::find(shards, shard));
  };
  if (const std::optional<pb::Route> owner =
          IsRootPath(directory) ? std::nullopt
                                : FindRoute(GetEntryRouteKey(hash_seed_, directory))) {
    const CompactRoute route = ToCompactRoute(*owner);
    AppendPackedRoutes(HashPrefix(owner->prefix()), {&route, 1}, *scope.mutable_packed_routes());
    move_to_front(route.shard);
  }
  if (const std::optional<pb::Route> owner = FindRoute(key)) move_to_front(owner->shard());
}

// In the order of these keys, the boundaries below a hash range of any directory are adjacent.
std::string RouteTable::EncodeHashOrderKey(std::string_view path) const {
  std::string key;
  for (std::string_view prefix = "/"; prefix.size() < path.size();) {
    prefix = ExtendPrefix(path, prefix);
    AppendOrderedHash(HashName(hash_seed_, GetBaseName(prefix)), key);
    key.append(GetBaseName(prefix)).push_back('/');
  }
  return key;
}

// Returns the widest aligned range around `key.hash` whose descendants and `counted_fragments` are
// within `max_route_count`, and appends the descendants. Returns nothing if that one hash has more.
std::optional<HashRange> RouteTable::CollectDescendants(
    const RouteKey& key, uint32_t max_route_count, std::span<const CompactRoute> counted_fragments,
    std::vector<const Boundary*>& descendants) const {
  const std::string directory_key = EncodeHashOrderKey(key.directory);
  std::string first_key;
  std::string last_key;
  size_t route_count = 0;
  const auto try_append = [&](HashRange range, HashRange total_range) {
    const size_t initial_size = descendants.size();
    const size_t fragment_count = SelectFragments(counted_fragments, total_range).size() / 2;
    AppendOrderedHash(range.first, first_key.assign(directory_key));
    AppendOrderedHash(range.last, last_key.assign(directory_key));
    for (auto position = hash_ordered_boundaries_.lower_bound(first_key);
         position != hash_ordered_boundaries_.end() &&
         position->first.compare(0, last_key.size(), last_key) <= 0 &&
         route_count <= max_route_count;
         ++position) {
      const Boundary& boundary = *descendants.emplace_back(position->second);
      route_count += (GetFragments(boundary.prefix, boundary).items().size() + 1) / 2;
    }
    if (route_count + fragment_count <= max_route_count) return true;
    descendants.resize(initial_size);
    return false;
  };
  HashRange range{key.hash, key.hash};
  if (!try_append(range, range)) return std::nullopt;
  for (int bit_index = 0; bit_index < kNameHashBitCount; ++bit_index) {
    const NameHash bit = NameHash{1} << bit_index;
    const HashRange doubled_range{range.first & ~bit, range.last | bit};
    if (!try_append({range.first ^ bit, range.last ^ bit}, doubled_range)) break;
    range = doubled_range;
  }
  return range;
}

ScopeCache::Entry RouteTable::EncodeScope(const RouteKey& key, uint32_t max_route_count,
                                          bool permits_hints) const {
  std::span<const CompactRoute> fragments;
  if (const auto boundary = boundaries_.find(key.directory); boundary != boundaries_.end()) {
    fragments = GetFragments(key.directory, boundary->second).items();
  }
  // Every scope of the directory would otherwise repeat them.
  const bool is_range_limited = permits_hints && fragments.size() > max_route_count / 16;
  std::vector<const Boundary*> descendants;
  const std::optional<HashRange> range = CollectDescendants(
      key, max_route_count, is_range_limited ? fragments : fragments.first(0), descendants);

  ScopeCache::Entry entry{.range = range.value_or(HashRange{key.hash, key.hash}),
                          .permits_hints = permits_hints,
                          .is_too_large = !range};
  const HashRange bounds =
      range || is_range_limited ? entry.range : HashRange{.first = 1, .last = 0};
  pb::RouteScope& scope = entry.scope;
  scope.set_prefix_hash(HashPrefix(key.directory));
  scope.set_first_hash(bounds.first);
  scope.set_last_hash(bounds.last);
  scope.set_is_range_limited(is_range_limited && !bounds.IsFull());
  scope.set_omits_descendants(is_range_limited && !range);

  std::vector<DirectoryRoutes> directories{
      {scope.prefix_hash(), is_range_limited ? SelectFragments(fragments, bounds) : fragments}};
  for (const Boundary* boundary : descendants) {
    directories.push_back(
        {HashPrefix(boundary->prefix), GetFragments(boundary->prefix, *boundary).items()});
  }
  // A small scope or table costs little in full, and then needs no corrections.
  const bool is_whole_table = IsRootPath(key.directory) && bounds.IsFull();
  EncodeRoutes(std::move(directories),
               permits_hints && max_route_count > kSmallScopeRouteCount && !is_whole_table, scope);
  return entry;
}

}  // namespace ridgeway
