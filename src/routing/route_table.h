#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "protocol/frame.h"
#include "protocol/route.pb.h"
#include "routing/fragment_list.h"
#include "routing/route_hints.h"
#include "routing/scope_cache.h"
#include "runtime/principal.h"

namespace ridgeway {

// Limits of a scope, in routes. Each fragment after a directory's first counts half.
inline constexpr uint32_t kMaxScopeRouteCount = 1200;
inline constexpr uint32_t kSmallScopeRouteCount = 16;  // The reply fits one datagram.

// A node's copy of the routes of all shards. Shards report independently, so their routes may
// overlap or leave gaps. The table keeps every report as it is, and its queries resolve overlaps to
// the higher version: the result does not depend on the order in which shards are updated. A gap
// resolves to the ancestor's route. Not thread-safe, in its const methods either.
class RouteTable {
 public:
  explicit RouteTable(uint64_t hash_seed = 0) : hash_seed_(hash_seed), scope_cache_(hash_seed) {}

  // Adds `route` to the routes of route.shard(), in place of the one with the same directory id and
  // first hash. Ignores a route with a malformed prefix, range or shard.
  void PutRoute(const pb::Route& route);

  // Does nothing if `shard` has no such route.
  void RemoveRoute(ShardId shard, EntryId directory_id, NameHash first_hash);

  // As reported, ordered by directory id and first hash.
  std::vector<pb::Route> GetShardRoutes(ShardId shard) const;
  size_t GetRouteCount() const { return reported_routes_.size(); }

  // Returns up to `max_count` pairs of reports that share a hash, at most one for each directory.
  // Only the reports of the shards that satisfy `is_selected` count.
  std::vector<std::pair<pb::Route, pb::Route>> FindOverlaps(
      absl::FunctionRef<bool(ShardId)> is_selected, size_t max_count) const;

  // The queries below resolve overlaps, and may return a part of a reported range.

  std::optional<pb::Route> FindRoute(const RouteKey& key) const;

  // The fragments of one boundary directory, in hash order. Empty if it is not a boundary.
  std::vector<pb::Route> FindFragments(std::string_view path) const;

  // Ordered by prefix and first hash.
  std::vector<pb::Route> GetAllRoutes() const { return GetRoutesAfter({}, SIZE_MAX); }

  // Returns about `max_bytes` of GetAllRoutes, from after the prefix and the last hash of
  // `previous`. An empty `previous` is the start, and an empty result is the end.
  std::vector<pb::Route> GetRoutesAfter(const pb::Route& previous, size_t max_bytes) const;

  // For a correction: adds to `update.table_routes` the fragments of the boundary directory that
  // holds `key`, or nothing if `principal` may not read `key`.
  void AddRoutes(const RouteKey& key, const Principal& principal, pb::RouteUpdate& update) const;

  // For the reply to a pb::RouteQuery, instead of AddRoutes: sets `update.scope` to the largest
  // part of the namespace around `key` that `principal` may read and whose routes fit the limit.
  // `max_route_count` is that of the query, and is rounded to one of the two limits. The caller
  // must add the locations of `update.scope.shards`, of which the first owns `key`.
  void AddRouteScope(const RouteKey& key, const Principal& principal, pb::RouteUpdate& update,
                     uint32_t max_route_count = 0) const;

 private:
  using ReportKey = std::tuple<ShardId, EntryId, NameHash>;

  struct Boundary {
    std::string_view prefix;  // Its key in `boundaries_`.
    std::set<EntryId> directory_ids;
    mutable std::optional<FragmentList> fragments;  // Resolved on demand.
  };

  struct Directory {
    // By first hash, which is an order that does not depend on the order of arrival.
    absl::btree_map<std::pair<NameHash, ShardId>, const pb::Route*> reports;
    // For each prefix that the reports have. There are several while a rename is being reported.
    absl::btree_map<Boundary*, size_t> report_counts;
  };

  void InvalidateDirectory(const Directory& directory);
  const std::string& GetReportedPrefix(const CompactRoute& fragment) const;
  const FragmentList& GetFragments(std::string_view prefix, const Boundary& boundary) const;
  std::string EncodeHashOrderKey(std::string_view path) const;
  std::optional<HashRange> CollectDescendants(const RouteKey& key, uint32_t max_route_count,
                                              std::span<const CompactRoute> counted_fragments,
                                              std::vector<const Boundary*>& descendants) const;
  ScopeCache::Entry EncodeScope(const RouteKey& key, uint32_t max_route_count,
                                bool permits_hints) const;
  void AddScopeOwners(const RouteKey& key, std::string_view directory, pb::RouteScope& scope) const;

  uint64_t hash_seed_;
  std::map<ReportKey, pb::Route> reported_routes_;
  std::map<EntryId, Directory> directories_;
  std::set<EntryId> multi_report_directories_;
  std::map<std::string, Boundary, std::less<>> boundaries_;
  // By EncodeHashOrderKey.
  absl::btree_map<std::string, const Boundary*> hash_ordered_boundaries_;
  mutable ScopeCache scope_cache_;
};

}  // namespace ridgeway
