#include "routing/route_table.h"

#include "base/check.h"
#include "base/path.h"
#include "protocol/route_range.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxScopeEncoderCount = 256;
// Bounds the time of one route query. An encoder's last scope is partly empty, so it has several.
constexpr size_t kMaxEncoderRouteCount = 16'384;
constexpr int kNameHashBitCount = 32;

// Big-endian, so that the order of the bytes is that of the hashes.
void AppendOrderedHash(NameHash hash, std::string& output) {
  for (int shift = kNameHashBitCount - 8; shift >= 0; shift -= 8) {
    output.push_back(static_cast<char>(hash >> shift));
  }
}

// The fields after the version only make the order total.
auto GetPrecedence(const CompactRoute& route) {
  return std::tie(route.version, route.directory_id, route.shard);
}

void InsertByPrecedence(const CompactRoute& route, FragmentList& fragments) {
  fragments.Insert(route, [&](const CompactRoute& existing) {
    return GetPrecedence(existing) < GetPrecedence(route);
  });
}

// Returns the shortest prefix of `path` that is longer than `prefix`.
std::string_view ExtendPrefix(std::string_view path, std::string_view prefix) {
  return path.substr(0, path.find('/', prefix.size() + 1));
}

// A key may name the parent of the path that a request is about, so it is enough that `principal`
// may read the child that the hash selects.
bool MayRoute(uint64_t hash_seed, const RouteKey& key, const Principal& principal) {
  return principal.Permits(key.directory, Access::kRead) ||
         std::ranges::any_of(principal.grants, [&](const Grant& grant) {
           const RouteKey grant_key = GetEntryRouteKey(hash_seed, grant.prefix);
           return grant_key.directory == key.directory && grant_key.hash == key.hash;
         });
}

}  // namespace

void RouteTable::PutRoute(const pb::Route& route) {
  if (!IsCanonicalPath(route.prefix()) || !IsValidRoute(ToCompactRoute(route))) return;
  RemoveRoute(route.shard(), route.directory_id(), route.first_hash());
  const pb::Route& report =
      reported_routes_[{route.shard(), route.directory_id(), route.first_hash()}] = route;
  Directory& directory = directories_[report.directory_id()];
  const auto [position, is_new] = boundaries_.try_emplace(report.prefix());
  if (is_new) hash_ordered_boundaries_[EncodeHashOrderKey(report.prefix())] = &*position;
  Boundary& boundary = position->second;
  directory.reports[{report.first_hash(), report.shard()}] = &report;
  ++directory.report_counts[&boundary];
  boundary.directory_ids.insert(report.directory_id());
  InvalidateDirectory(directory);
}

void RouteTable::RemoveRoute(ShardId shard, EntryId directory_id, NameHash first_hash) {
  const auto position = reported_routes_.find({shard, directory_id, first_hash});
  if (position == reported_routes_.end()) return;
  const pb::Route& report = position->second;
  Directory& directory = directories_.at(directory_id);
  Boundary& boundary = boundaries_.at(report.prefix());
  InvalidateDirectory(directory);
  if (--directory.report_counts.at(&boundary) == 0) {
    directory.report_counts.erase(&boundary);
    boundary.directory_ids.erase(directory_id);
    if (boundary.directory_ids.empty()) {
      hash_ordered_boundaries_.erase(EncodeHashOrderKey(report.prefix()));
      boundaries_.erase(report.prefix());
    }
  }
  directory.reports.erase({first_hash, shard});
  if (directory.reports.empty()) directories_.erase(directory_id);
  reported_routes_.erase(position);
}

// A report under a directory's new prefix also hides the older reports under its former prefix.
void RouteTable::InvalidateDirectory(const Directory& directory) {
  scope_encoders_.clear();
  for (const auto& [boundary, count] : directory.report_counts) boundary->fragments.reset();
}

// Returns the prefix of the report that `fragment` is a part of. That is the nearest one, unless
// reports of one shard overlap.
const std::string& RouteTable::GetReportedPrefix(const CompactRoute& fragment) const {
  auto position =
      reported_routes_.upper_bound({fragment.shard, fragment.directory_id, fragment.range.first});
  while (true) {
    RIDGEWAY_CHECK(position != reported_routes_.begin());
    const pb::Route& report = (--position)->second;
    const CompactRoute route = ToCompactRoute(report);
    if (HaveSameOwner(route, fragment) && route.range.Contains(fragment.range.first)) {
      return report.prefix();
    }
  }
}

const FragmentList& RouteTable::GetFragments(std::string_view prefix,
                                             const Boundary& boundary) const {
  if (boundary.fragments) return *boundary.fragments;
  FragmentList& fragments = boundary.fragments.emplace();
  for (const EntryId directory_id : boundary.directory_ids) {
    const Directory& directory = directories_.at(directory_id);
    FragmentList candidates;
    for (const auto& [key, report] : directory.reports) {
      InsertByPrecedence(ToCompactRoute(*report), candidates);
    }
    for (const CompactRoute& candidate : candidates.items()) {
      if (directory.report_counts.size() == 1 || GetReportedPrefix(candidate) == prefix) {
        InsertByPrecedence(candidate, fragments);
      }
    }
  }
  return fragments;
}

std::vector<pb::Route> RouteTable::GetShardRoutes(ShardId shard) const {
  std::vector<pb::Route> routes;
  for (auto position = reported_routes_.lower_bound({shard, 0, 0});
       position != reported_routes_.end() && position->second.shard() == shard; ++position) {
    routes.push_back(position->second);
  }
  return routes;
}

std::optional<pb::Route> RouteTable::FindRoute(const RouteKey& key) const {
  for (std::string_view prefix = TruncateToPathLimit(key.directory);;
       prefix = GetParentPath(prefix)) {
    if (const auto boundary = boundaries_.find(prefix); boundary != boundaries_.end()) {
      const CompactRoute* const fragment =
          GetFragments(prefix, boundary->second).Find(GetFragmentHash(hash_seed_, key, prefix));
      if (fragment != nullptr) return ToRoute(prefix, *fragment);
    }
    if (prefix.size() <= 1) return std::nullopt;
  }
}

std::vector<pb::Route> RouteTable::FindFragments(std::string_view path) const {
  std::vector<pb::Route> routes;
  if (const auto boundary = boundaries_.find(path); boundary != boundaries_.end()) {
    for (const CompactRoute& fragment : GetFragments(path, boundary->second).items()) {
      routes.push_back(ToRoute(path, fragment));
    }
  }
  return routes;
}

std::vector<pb::Route> RouteTable::GetRoutesAfter(const pb::Route& previous,
                                                  size_t max_bytes) const {
  std::vector<pb::Route> routes;
  size_t total_bytes = 0;
  for (auto position = boundaries_.lower_bound(previous.prefix()); position != boundaries_.end();
       ++position) {
    const auto& [prefix, boundary] = *position;
    const bool is_continued = prefix == previous.prefix();
    for (const CompactRoute& fragment : GetFragments(prefix, boundary).items()) {
      if (is_continued && fragment.range.last <= previous.last_hash()) continue;
      routes.push_back(ToRoute(prefix, fragment));
      total_bytes += sizeof(pb::Route) + prefix.size();
      if (total_bytes >= max_bytes) return routes;
    }
  }
  return routes;
}

void RouteTable::AddRoutes(const RouteKey& key, const Principal& principal,
                           pb::RouteUpdate& update) const {
  if (!MayRoute(hash_seed_, key, principal)) return;
  std::optional<pb::Route> owner = FindRoute(key);
  if (!owner) return;
  const std::string& prefix = owner->prefix();
  if (!principal.Permits(prefix, Access::kRead) ||
      !CanListAllFragments(GetFragments(prefix, boundaries_.at(prefix)).items().size(),
                           prefix.size())) {
    *update.add_table_routes() = *std::move(owner);
    return;
  }
  for (pb::Route& route : FindFragments(prefix)) {
    *update.add_table_routes() = std::move(route);
  }
}

void RouteTable::AddRouteScope(const RouteKey& key, const Principal& principal,
                               pb::RouteUpdate& update) const {
  if (!IsCanonicalPath(key.directory)) return;
  if (!principal.Permits(key.directory, Access::kRead)) return AddRoutes(key, principal, update);
  for (std::string_view prefix = "/";; prefix = ExtendPrefix(key.directory, prefix)) {
    if (!principal.Permits(prefix, Access::kRead)) continue;
    const NameHash hash = GetFragmentHash(hash_seed_, key, prefix);
    const ScopeEncoder& encoder = GetScopeEncoder({prefix, hash});
    const std::optional<HashRange> range = encoder.FindRange(hash);
    if (range || prefix.size() == key.directory.size()) {
      *update.mutable_scope() = encoder.GetScope(range);
      return;
    }
  }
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

// Returns the widest aligned range around `key.hash` with at most kMaxEncoderRouteCount routes
// below it, and appends their boundaries to `descendants`. The range is empty if that one hash has
// more.
HashRange RouteTable::CollectDescendants(const RouteKey& key,
                                         std::vector<ScopeEncoder::Boundary>& descendants) const {
  const std::string directory_key = EncodeHashOrderKey(key.directory);
  size_t route_count = 0;
  const auto try_append = [&](HashRange range) {
    const size_t initial_size = descendants.size();
    std::string first_key = directory_key;
    AppendOrderedHash(range.first, first_key);
    for (auto position = hash_ordered_boundaries_.lower_bound(first_key);
         position != hash_ordered_boundaries_.end() && position->first.starts_with(directory_key) &&
         route_count <= kMaxEncoderRouteCount;
         ++position) {
      const auto& [prefix, boundary] = *position->second;
      const NameHash child_hash = GetFragmentHash(hash_seed_, {prefix}, key.directory);
      if (child_hash > range.last) break;
      descendants.push_back(
          {child_hash, HashPrefix(prefix), GetFragments(prefix, boundary).items()});
      route_count += descendants.back().fragments.size();
    }
    if (route_count > kMaxEncoderRouteCount) descendants.resize(initial_size);
    return route_count <= kMaxEncoderRouteCount;
  };
  HashRange range{key.hash, key.hash};
  if (!try_append(range)) return {.first = 1, .last = 0};
  for (int bit_index = 0; bit_index < kNameHashBitCount; ++bit_index) {
    const NameHash bit = NameHash{1} << bit_index;
    if (!try_append({range.first ^ bit, range.last ^ bit})) break;
    range = {range.first & ~bit, range.last | bit};
  }
  return range;
}

const ScopeEncoder& RouteTable::GetScopeEncoder(const RouteKey& key) const {
  const std::string_view directory = key.directory;
  std::pair cache_key(std::string(directory), key.hash);
  if (const auto cached = scope_encoders_.lower_bound(cache_key);
      cached != scope_encoders_.end() && cached->first.first == directory &&
      (cached->first.second == key.hash || cached->second.GetBounds().Contains(key.hash))) {
    return cached->second;
  }
  std::vector<ScopeEncoder::Boundary> enclosing;
  if (const auto boundary = boundaries_.find(directory); boundary != boundaries_.end()) {
    enclosing.push_back(
        {0, HashPrefix(directory), GetFragments(directory, boundary->second).items()});
  }
  const std::optional<pb::Route> owner =
      IsRootPath(directory) ? std::nullopt : FindRoute(GetEntryRouteKey(hash_seed_, directory));
  if (owner) {
    const FragmentList& fragments = GetFragments(owner->prefix(), boundaries_.at(owner->prefix()));
    enclosing.push_back({0, HashPrefix(owner->prefix()), {fragments.Find(owner->first_hash()), 1}});
  }

  std::vector<ScopeEncoder::Boundary> descendants;
  const HashRange bounds = CollectDescendants(key, descendants);
  cache_key.second = std::max(bounds.last, key.hash);
  if (scope_encoders_.size() >= kMaxScopeEncoderCount) scope_encoders_.clear();
  return scope_encoders_
      .try_emplace(std::move(cache_key), directory, bounds, std::move(enclosing),
                   std::move(descendants))
      .first->second;
}

}  // namespace ridgeway
