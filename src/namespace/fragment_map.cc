#include "namespace/fragment_map.h"

#include <algorithm>

namespace ridgeway {
namespace {

// Appends the parts of `fragment` that lie outside `range`.
void AppendDifference(const Fragment& fragment, HashRange range, std::vector<Fragment>& output) {
  if (!fragment.range.Overlaps(range)) return output.push_back(fragment);
  if (fragment.range.first < range.first) {
    output.push_back({{fragment.range.first, range.first - 1}, fragment.shard, fragment.version});
  }
  if (fragment.range.last > range.last) {
    output.push_back({{range.last + 1, fragment.range.last}, fragment.shard, fragment.version});
  }
}

}  // namespace

void SetFragment(const Fragment& fragment, pb::Route& route) {
  route.set_first_hash(fragment.range.first);
  route.set_last_hash(fragment.range.last);
  route.set_shard(fragment.shard);
  route.set_version(fragment.version);
}

FragmentMap::FragmentMap(const RouteList& routes) {
  for (const pb::Route& route : routes) Assign(ToFragment(route));
}

const Fragment* FragmentMap::Find(NameHash hash) const {
  const auto found = std::ranges::partition_point(
      fragments_, [&](const Fragment& fragment) { return fragment.range.last < hash; });
  return found != fragments_.end() && found->range.Contains(hash) ? &*found : nullptr;
}

bool FragmentMap::Overlaps(HashRange range) const {
  return std::ranges::any_of(
      fragments_, [&](const Fragment& fragment) { return fragment.range.Overlaps(range); });
}

bool FragmentMap::CoversAllHashes() const {
  uint64_t hash_count = 0;
  for (const Fragment& fragment : fragments_) {
    hash_count += uint64_t{fragment.range.last} - fragment.range.first + 1;
  }
  return hash_count == uint64_t{kMaxNameHash} + 1;
}

void FragmentMap::Assign(const Fragment& fragment) {
  if (fragment.version > 0) Remove(fragment.range, fragment.version - 1);
  std::vector<Fragment> uncovered = {fragment};
  for (const Fragment& existing : fragments_) {
    if (uncovered.empty()) break;
    // Only the last uncovered part can overlap a later fragment.
    const Fragment last = uncovered.back();
    uncovered.pop_back();
    AppendDifference(last, existing.range, uncovered);
  }
  fragments_.insert(fragments_.end(), uncovered.begin(), uncovered.end());
  std::ranges::sort(fragments_, {}, [](const Fragment& each) { return each.range.first; });
}

void FragmentMap::Remove(HashRange range, uint64_t max_version) {
  std::vector<Fragment> remaining;
  for (const Fragment& fragment : fragments_) {
    if (fragment.version > max_version) {
      remaining.push_back(fragment);
    } else {
      AppendDifference(fragment, range, remaining);
    }
  }
  fragments_ = std::move(remaining);
}

void FragmentMap::AppendTo(RouteList& routes) const {
  for (const Fragment& fragment : fragments_) SetFragment(fragment, *routes.Add());
}

}  // namespace ridgeway
