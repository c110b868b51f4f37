#pragma once

#include <absl/container/btree_map.h>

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
#include "routing/scope_encoder.h"
#include "runtime/principal.h"

namespace ridgeway {

// A node's copy of the routes of all shards. Shards report independently, so their routes may
// overlap or leave gaps. The table keeps every report as it is, and its queries resolve overlaps to
// the higher version: the result does not depend on the order in which shards are updated. A gap
// resolves to the ancestor's route. Not thread-safe, in its const methods either.
class RouteTable {
 public:
  explicit RouteTable(uint64_t hash_seed = 0) : hash_seed_(hash_seed) {}

  // Adds `route` to the routes of route.shard(), in place of the one with the same directory id and
  // first hash. Ignores a route with a malformed prefix, range or shard.
  void PutRoute(const pb::Route& route);

  // Does nothing if `shard` has no such route.
  void RemoveRoute(ShardId shard, EntryId directory_id, NameHash first_hash);

  // As reported, ordered by directory id and first hash.
  std::vector<pb::Route> GetShardRoutes(ShardId shard) const;
  size_t GetRouteCount() const { return reported_routes_.size(); }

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
  // part of the namespace around `key` that `principal` may read and whose routes fit one reply.
  // The encoding is cached until the table changes. The caller must add the locations of
  // `update.scope.shards`.
  void AddRouteScope(const RouteKey& key, const Principal& principal,
                     pb::RouteUpdate& update) const;

 private:
  using ReportKey = std::tuple<ShardId, EntryId, NameHash>;

  struct Boundary {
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
  HashRange CollectDescendants(const RouteKey& key,
                               std::vector<ScopeEncoder::Boundary>& descendants) const;
  const ScopeEncoder& GetScopeEncoder(const RouteKey& key) const;

  uint64_t hash_seed_;
  std::map<ReportKey, pb::Route> reported_routes_;
  std::map<EntryId, Directory> directories_;
  std::map<std::string, Boundary, std::less<>> boundaries_;
  // By EncodeHashOrderKey.
  absl::btree_map<std::string, const std::pair<const std::string, Boundary>*>
      hash_ordered_boundaries_;
  // By directory, and by the last hash that the encoder covers.
  mutable std::map<std::pair<std::string, NameHash>, ScopeEncoder> scope_encoders_;
};

}  // namespace ridgeway
