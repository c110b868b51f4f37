#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <tuple>

#include "routing/route_hints.h"
#include "routing/route_search.h"

namespace ridgeway {

// A client's routes, by the hash of their prefix, and the scopes for which it has had every
// boundary. Nothing expires. Each scope starts a generation, which also gets the routes that are
// inserted until the next. A full cache evicts the oldest generations, so a scope never outlives
// one of its routes.
class RouteCache {
 public:
  enum class Source : uint8_t {
    kTable,  // Replaces only lower versions and hints.
    kShard,  // Also replaces an equal version, and another directory under the same prefix.
  };

  // See PrefixTable for `random`.
  explicit RouteCache(size_t max_route_count, uint64_t random = 0)
      : routes_(random), max_route_count_(max_route_count) {}

  const PrefixTable& routes() const { return routes_; }

  RouteChoice FindRoute(uint64_t hash_seed, const RouteKey& key) const {
    return RouteSearch(routes_, hash_seed, key).FindRoute();
  }

  bool IsFullyCovered() const { return is_fully_covered_; }

  // Returns true if no boundary that a node's table had can be missing on the path of `key`.
  bool IsCovered(uint64_t hash_seed, const RouteKey& key) const;

  // Returns true if the cache changed. `route` must be valid.
  bool InsertRoute(PrefixHash prefix_hash, const CompactRoute& route, Source source);

  // Removes the route of `choice`, unless it has been replaced.
  void RemoveRoute(const RouteChoice& choice);

  // Removes the routes that hide `owner` from `key`: those with a longer prefix, and that of
  // another directory with its prefix. Does nothing unless `owner` covers `key`.
  void RemoveHidingRoutes(uint64_t hash_seed, const RouteKey& key, const pb::Route& owner);

  // Marks the routes that overlap `withdrawn` and are no newer. They stay in use, because during a
  // migration the former owner is a better guess than an ancestor's shard.
  void MarkWithdrawn(PrefixHash prefix_hash, const CompactRoute& withdrawn);
  void ClearWithdrawn(const RouteChoice& choice) { withdrawn_routes_.erase(GetRouteId(choice)); }
  bool IsWithdrawn(const RouteChoice& choice) const {
    return !withdrawn_routes_.empty() && withdrawn_routes_.contains(GetRouteId(choice));
  }

  // Calls `insert_route` for each route of `scope`, and then records the scope unless it is
  // malformed. With `adds_new_hints`, it inserts the hints of most new directories itself, and
  // returns their number.
  size_t AddScope(const pb::RouteScope& scope,
                  absl::FunctionRef<void(PrefixHash, const CompactRoute&)> insert_route,
                  bool adds_new_hints = true);

  // If the cache exceeds its limit, frees a sixteenth of that.
  void EvictIfFull();
  void Clear();

  // True if scopes, rather than changes of routes, caused the last eviction.
  bool IsTooSmall() const { return is_too_small_; }
  bool HasScopes() const { return !scopes_.empty(); }

  size_t GetRouteCount() const { return route_count_; }

 private:
  using RouteId = std::tuple<PrefixHash, EntryId, uint64_t, ShardId>;

  struct Scope {
    HashRange range;
    uint32_t generation = 0;
  };

  // The hashes of a directory's children that are covered.
  struct Coverage {
    size_t CountScopes() const { return entries.items().size() + descendants.items().size(); }

    HashRangeMap<Scope> entries;
    HashRangeMap<Scope> descendants;
  };

  void AddRange(HashRange range, HashRangeMap<Scope>& scopes) const;
  uint32_t FindOldestRetainedGeneration() const;

  static RouteId GetRouteId(const RouteChoice& choice) {
    return {choice.prefix_hash, choice.route.directory_id, choice.route.version,
            choice.route.shard};
  }

  PrefixTable routes_;
  bool is_fully_covered_ = false;
  bool is_too_small_ = false;
  uint32_t generation_ = 0;
  size_t max_route_count_;
  size_t route_count_ = 0;
  size_t scope_count_ = 0;
  size_t loaded_count_ = 0;  // The routes that scopes have added since the last eviction.
  absl::flat_hash_map<PrefixHash, Coverage> scopes_;
  absl::flat_hash_set<RouteId> withdrawn_routes_;
};

}  // namespace ridgeway
