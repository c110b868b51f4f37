#pragma once

#include <cstdint>
#include <span>

#include "base/hash_range_map.h"
#include "base/ids.h"
#include "protocol/route_range.h"

namespace ridgeway {

using RouteList = google::protobuf::RepeatedPtrField<pb::Route>;

// Where one hash range of a directory was at some version.
struct Fragment {
  HashRange range;
  ShardId shard = 0;
  uint64_t version = 0;

  bool operator==(const Fragment&) const = default;
};

inline Fragment ToFragment(const pb::Route& route) {
  return {GetRange(route), route.shard(), route.version()};
}

// Sets the range, shard and version of `route`.
void SetFragment(const Fragment& fragment, pb::Route& route);

// Disjoint fragments of one directory, in hash order.
class FragmentMap {
 public:
  FragmentMap() = default;
  explicit FragmentMap(const RouteList& routes);

  std::span<const Fragment> fragments() const { return fragments_.items(); }

  const Fragment* Find(NameHash hash) const { return fragments_.Find(hash); }
  bool Overlaps(HashRange range) const;
  bool CoversAllHashes() const;

  // Assigns `fragment` to the part of its range that has no fragment of the same or a later
  // version.
  void Assign(const Fragment& fragment);

  // Removes the part of `range` whose version is at most `max_version`.
  void Remove(HashRange range, uint64_t max_version);

  void AppendTo(RouteList& routes) const;

 private:
  HashRangeMap<Fragment> fragments_;
};

}  // namespace ridgeway
