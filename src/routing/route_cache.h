#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "protocol/frame.h"
#include "routing/fragment_list.h"

namespace ridgeway {

// The route that a key selects. The default is the root's first owner, from which redirects lead to
// every partition.
struct RouteChoice {
  PrefixHash prefix_hash = kRootPrefixHash;
  NameHash hash = 0;  // The hash that selected the fragment.
  CompactRoute route;
};

// A client's routes, by the hash of their prefix, and the scopes for which it has had every
// boundary. Nothing expires.
class RouteCache {
 public:
  enum class Source : uint8_t {
    kTable,  // Replaces only lower versions.
    kShard,  // Also replaces an equal version, and another directory under the same prefix.
  };

  explicit RouteCache(size_t max_route_count) : max_route_count_(max_route_count) {}

  // Chooses by longest prefix, then by the hash of the next component.
  RouteChoice FindRoute(uint64_t hash_seed, const RouteKey& key) const;

  // Returns true if no boundary that a node's table had can be missing on the path of `key`.
  bool IsCovered(uint64_t hash_seed, const RouteKey& key) const;

  // Returns true if the cache changed. `route` must be valid.
  bool InsertRoute(PrefixHash prefix_hash, const CompactRoute& route, Source source);

  // Removes the route of `choice`, unless it has been replaced.
  void RemoveRoute(const RouteChoice& choice);

  // Records that the routes of a pb::RouteScope were inserted.
  void AddScope(PrefixHash prefix_hash, HashRange range);

  // Forgets everything if the cache exceeds its limit. Evicting single routes would falsify their
  // scopes, whereas one query reloads a scope, and without its obsolete routes.
  void ClearIfFull();

  size_t GetRouteCount() const { return route_count_; }

 private:
  size_t max_route_count_;
  size_t route_count_ = 0;
  size_t scope_count_ = 0;
  bool is_fully_covered_ = false;
  absl::flat_hash_map<PrefixHash, FragmentList> routes_;
  absl::flat_hash_map<PrefixHash, absl::InlinedVector<HashRange, 1>> scopes_;
};

}  // namespace ridgeway
