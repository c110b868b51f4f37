#pragma once

#include <map>
#include <optional>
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

  void RemoveShardRoutes(ShardId shard);

  // As reported, ordered by directory id and first hash.
  std::vector<pb::Route> GetShardRoutes(ShardId shard) const;
  size_t GetRouteCount() const { return reported_routes_.size(); }

  // The queries below resolve overlaps, and may return a part of a reported range.

  std::optional<pb::Route> FindRoute(const RouteKey& key) const;

  // The fragments of one boundary directory, in hash order. Empty if it is not a boundary.
  std::vector<pb::Route> FindFragments(std::string_view path) const;

  // Ordered by prefix and first hash.
  std::vector<pb::Route> GetAllRoutes() const;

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
  using Reports = std::vector<const pb::Route*>;

  struct Boundary {
    Reports reports;
    mutable std::optional<FragmentList> fragments;  // Resolved on demand.
  };

  void InvalidateDirectory(EntryId directory_id);
  const FragmentList& GetFragments(std::string_view prefix, const Boundary& boundary) const;
  const ScopeEncoder& GetScopeEncoder(std::string_view directory) const;

  uint64_t hash_seed_;
  std::map<ReportKey, pb::Route> reported_routes_;
  std::map<EntryId, Reports> reports_by_directory_;
  std::map<std::string, Boundary, std::less<>> boundaries_;
  mutable std::map<std::string, ScopeEncoder, std::less<>> scope_encoders_;
};

}  // namespace ridgeway
