#include "namespace/fragment_map.h"

#include <algorithm>

namespace ridgeway {

void SetFragment(const Fragment& fragment, pb::Route& route) {
  route.set_first_hash(fragment.range.first);
  route.set_last_hash(fragment.range.last);
  route.set_shard(fragment.shard);
  route.set_version(fragment.version);
}

FragmentMap::FragmentMap(const RouteList& routes) {
  for (const pb::Route& route : routes) Assign(ToFragment(route));
}

bool FragmentMap::Overlaps(HashRange range) const {
  return std::ranges::any_of(
      fragments(), [&](const Fragment& fragment) { return fragment.range.Overlaps(range); });
}

bool FragmentMap::CoversAllHashes() const {
  uint64_t hash_count = 0;
  for (const Fragment& fragment : fragments()) {
    hash_count += uint64_t{fragment.range.last} - fragment.range.first + 1;
  }
  return hash_count == uint64_t{kMaxNameHash} + 1;
}

void FragmentMap::Assign(const Fragment& fragment) {
  fragments_.Insert(fragment,
                    [&](const Fragment& other) { return other.version < fragment.version; });
}

void FragmentMap::Remove(HashRange range, uint64_t max_version) {
  fragments_.Remove(range, [&](const Fragment& other) { return other.version <= max_version; });
}

void FragmentMap::AppendTo(RouteList& routes) const {
  for (const Fragment& fragment : fragments()) SetFragment(fragment, *routes.Add());
}

}  // namespace ridgeway
