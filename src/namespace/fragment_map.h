#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/name_hash.h"
#include "protocol/route.pb.h"

namespace ridgeway {

using RouteList = google::protobuf::RepeatedPtrField<pb::Route>;

// Where one hash range of a directory was at some version.
struct Fragment {
  HashRange range;
  ShardId shard = 0;
  uint64_t version = 0;

  bool operator==(const Fragment&) const = default;
};

inline HashRange GetRange(const pb::Route& route) {
  return {route.first_hash(), route.last_hash()};
}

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

  const std::vector<Fragment>& fragments() const { return fragments_; }

  const Fragment* Find(NameHash hash) const;
  bool Overlaps(HashRange range) const;
  bool CoversAllHashes() const;

  // Assigns `fragment` to the part of its range that has no fragment of the same or a later
  // version.
  void Assign(const Fragment& fragment);

  // Removes the part of `range` whose version is at most `max_version`.
  void Remove(HashRange range, uint64_t max_version);

  void AppendTo(RouteList& routes) const;

 private:
  std::vector<Fragment> fragments_;
};

}  // namespace ridgeway
