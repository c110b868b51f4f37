#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/name_hash.h"
#include "routing/packed_routes.h"

namespace ridgeway {

// The routes of one directory: disjoint hash ranges in order, possibly with gaps.
class FragmentList {
 public:
  using Routes = absl::InlinedVector<CompactRoute, 1>;

  const Routes& routes() const { return routes_; }

  // Returns nullptr in a gap.
  const CompactRoute* FindRoute(NameHash hash) const;

  // Gives `route` the hashes of its range that are in a gap, or in a route for which
  // `is_superseded` returns true. Returns false if there were none.
  bool InsertRoute(const CompactRoute& route,
                   absl::FunctionRef<bool(const CompactRoute&)> is_superseded);

  // Removes the route that holds `hash`, which must exist.
  void RemoveRoute(NameHash hash) { routes_.erase(FindFirstEndingAtOrAfter(hash)); }

 private:
  Routes::const_iterator FindFirstEndingAtOrAfter(NameHash hash) const {
    return std::ranges::partition_point(
        routes_, [hash](const CompactRoute& route) { return route.range.last < hash; });
  }

  Routes routes_;
};

// Compares everything but the ranges.
inline bool HaveSameOwner(const CompactRoute& left, const CompactRoute& right) {
  return left.directory_id == right.directory_id && left.version == right.version &&
         left.shard == right.shard;
}

}  // namespace ridgeway
