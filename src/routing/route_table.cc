#include "routing/route_table.h"

#include "base/path.h"
#include "protocol/route_range.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxScopeEncoderCount = 256;

// The fields after the version only make the order total.
auto GetPrecedence(const CompactRoute& route) {
  return std::tie(route.version, route.directory_id, route.shard);
}

void InsertByPrecedence(const CompactRoute& route, FragmentList& fragments) {
  fragments.Insert(route, [&](const CompactRoute& existing) {
    return GetPrecedence(existing) < GetPrecedence(route);
  });
}

// Inserts in an order that does not depend on the order of arrival.
FragmentList ResolveOverlaps(std::vector<const pb::Route*> reports) {
  std::ranges::sort(reports, {}, &pb::Route::first_hash);
  FragmentList fragments;
  for (const pb::Route* report : reports) InsertByPrecedence(ToCompactRoute(*report), fragments);
  return fragments;
}

// Returns the prefix of the report that `fragment` is a part of.
const std::string& GetReportedPrefix(const std::vector<const pb::Route*>& reports,
                                     const CompactRoute& fragment) {
  const auto report = std::ranges::find_if(reports, [&](const pb::Route* candidate) {
    const CompactRoute route = ToCompactRoute(*candidate);
    return HaveSameOwner(route, fragment) && route.range.Contains(fragment.range.first);
  });
  return (*report)->prefix();
}

pb::Route ToRoute(std::string_view prefix, const CompactRoute& fragment) {
  pb::Route route;
  route.set_prefix(prefix.data(), prefix.size());
  route.set_directory_id(fragment.directory_id);
  route.set_first_hash(fragment.range.first);
  route.set_last_hash(fragment.range.last);
  route.set_shard(fragment.shard);
  route.set_version(fragment.version);
  return route;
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
  reports_by_directory_[report.directory_id()].push_back(&report);
  boundaries_[report.prefix()].reports.push_back(&report);
  InvalidateDirectory(report.directory_id());
}

void RouteTable::RemoveRoute(ShardId shard, EntryId directory_id, NameHash first_hash) {
  const auto position = reported_routes_.find({shard, directory_id, first_hash});
  if (position == reported_routes_.end()) return;
  const pb::Route& report = position->second;
  InvalidateDirectory(directory_id);
  Reports& directory_reports = reports_by_directory_.at(directory_id);
  std::erase(directory_reports, &report);
  if (directory_reports.empty()) reports_by_directory_.erase(directory_id);
  Reports& boundary_reports = boundaries_.at(report.prefix()).reports;
  std::erase(boundary_reports, &report);
  if (boundary_reports.empty()) boundaries_.erase(report.prefix());
  reported_routes_.erase(position);
}

void RouteTable::RemoveShardRoutes(ShardId shard) {
  for (const pb::Route& route : GetShardRoutes(shard)) {
    RemoveRoute(shard, route.directory_id(), route.first_hash());
  }
}

// A report under a directory's new prefix also hides the older reports under its former prefix.
void RouteTable::InvalidateDirectory(EntryId directory_id) {
  scope_encoders_.clear();
  std::string_view previous_prefix;
  for (const pb::Route* report : reports_by_directory_.at(directory_id)) {
    if (std::exchange(previous_prefix, report->prefix()) == report->prefix()) continue;
    boundaries_.at(report->prefix()).fragments.reset();
  }
}

const FragmentList& RouteTable::GetFragments(std::string_view prefix,
                                             const Boundary& boundary) const {
  if (boundary.fragments) return *boundary.fragments;
  std::map<EntryId, const Reports*> directories;
  for (const pb::Route* report : boundary.reports) {
    directories[report->directory_id()] = &reports_by_directory_.at(report->directory_id());
  }
  FragmentList& fragments = boundary.fragments.emplace();
  for (const auto& [directory_id, reports] : directories) {
    const FragmentList candidates = ResolveOverlaps(*reports);
    for (const CompactRoute& candidate : candidates.items()) {
      if (GetReportedPrefix(*reports, candidate) == prefix)
        InsertByPrecedence(candidate, fragments);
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

std::vector<pb::Route> RouteTable::GetAllRoutes() const {
  std::vector<pb::Route> routes;
  for (const auto& [prefix, boundary] : boundaries_) {
    std::ranges::move(FindFragments(prefix), std::back_inserter(routes));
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
    const ScopeEncoder& encoder = GetScopeEncoder(prefix);
    const std::optional<HashRange> range =
        encoder.FindRange(GetFragmentHash(hash_seed_, key, prefix));
    if (range || prefix.size() == key.directory.size()) {
      *update.mutable_scope() = encoder.GetScope(range);
      return;
    }
  }
}

const ScopeEncoder& RouteTable::GetScopeEncoder(std::string_view directory) const {
  if (const auto encoder = scope_encoders_.find(directory); encoder != scope_encoders_.end()) {
    return encoder->second;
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
  const std::string stem = IsRootPath(directory) ? "/" : std::string(directory) + '/';
  for (auto position = boundaries_.upper_bound(stem);
       position != boundaries_.end() && position->first.starts_with(stem); ++position) {
    const auto& [prefix, boundary] = *position;
    descendants.push_back({GetFragmentHash(hash_seed_, {prefix}, directory), HashPrefix(prefix),
                           GetFragments(prefix, boundary).items()});
  }
  if (scope_encoders_.size() >= kMaxScopeEncoderCount) scope_encoders_.clear();
  return scope_encoders_
      .try_emplace(std::string(directory), directory, std::move(enclosing), std::move(descendants))
      .first->second;
}

}  // namespace ridgeway
