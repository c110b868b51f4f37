#include "routing/route_table.h"

#include "base/check.h"
#include "base/path.h"
#include "protocol/route_range.h"

namespace ridgeway {
namespace {

// The fields after the version only make the order total.
auto GetPrecedence(const CompactRoute& route) {
  return std::tie(route.version, route.directory_id, route.shard);
}

void InsertByPrecedence(const CompactRoute& route, FragmentList& fragments) {
  fragments.Insert(route, [&](const CompactRoute& existing) {
    return GetPrecedence(existing) < GetPrecedence(route);
  });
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
  Boundary& boundary = position->second;
  boundary.prefix = position->first;
  if (is_new) hash_ordered_boundaries_[EncodeHashOrderKey(report.prefix())] = &boundary;
  directory.reports[{report.first_hash(), report.shard()}] = &report;
  if (directory.reports.size() == 2) multi_report_directories_.insert(report.directory_id());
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
  if (directory.reports.size() == 1) multi_report_directories_.erase(directory_id);
  if (directory.reports.empty()) directories_.erase(directory_id);
  reported_routes_.erase(position);
}

// A report under a directory's new prefix also hides the older reports under its former prefix.
void RouteTable::InvalidateDirectory(const Directory& directory) {
  for (const auto& [boundary, count] : directory.report_counts) {
    boundary->fragments.reset();
    scope_cache_.InvalidatePrefix(boundary->prefix);
  }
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

std::vector<std::pair<pb::Route, pb::Route>> RouteTable::FindOverlaps(
    absl::FunctionRef<bool(ShardId)> is_selected, size_t max_count) const {
  std::vector<std::pair<pb::Route, pb::Route>> overlaps;
  for (const EntryId directory_id : multi_report_directories_) {
    if (overlaps.size() == max_count) break;
    const pb::Route* previous = nullptr;
    for (const auto& [key, report] : directories_.at(directory_id).reports) {
      if (!is_selected(report->shard())) continue;
      if (previous != nullptr && previous->last_hash() >= report->first_hash()) {
        overlaps.emplace_back(*previous, *report);
        break;
      }
      previous = report;
    }
  }
  return overlaps;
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

}  // namespace ridgeway
