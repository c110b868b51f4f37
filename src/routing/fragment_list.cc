#include "routing/fragment_list.h"

namespace ridgeway {
namespace {

// Appends the hashes of `route` from `first` to `last`, if there are any. The bounds are signed so
// that they can lie one step outside the range of NameHash.
bool AppendPart(CompactRoute route, int64_t first, int64_t last, FragmentList::Routes& output) {
  first = std::max<int64_t>(first, route.range.first);
  last = std::min<int64_t>(last, route.range.last);
  if (first > last) return false;
  route.range = {static_cast<NameHash>(first), static_cast<NameHash>(last)};
  output.push_back(route);
  return true;
}

}  // namespace

const CompactRoute* FragmentList::FindRoute(NameHash hash) const {
  const auto* const route = FindFirstEndingAtOrAfter(hash);
  return route != routes_.end() && route->range.Contains(hash) ? route : nullptr;
}

bool FragmentList::InsertRoute(const CompactRoute& route,
                               absl::FunctionRef<bool(const CompactRoute&)> is_superseded) {
  const auto* const begin = FindFirstEndingAtOrAfter(route.range.first);
  const auto* end = begin;
  Routes replacement;
  bool is_inserted = false;
  int64_t next_hash = route.range.first;
  for (; end != routes_.end() && end->range.Overlaps(route.range); ++end) {
    if (is_superseded(*end)) {
      AppendPart(*end, 0, int64_t{route.range.first} - 1, replacement);
      continue;
    }
    is_inserted |= AppendPart(route, next_hash, int64_t{end->range.first} - 1, replacement);
    replacement.push_back(*end);
    next_hash = int64_t{end->range.last} + 1;
  }
  is_inserted |= AppendPart(route, next_hash, kMaxNameHash, replacement);
  if (!is_inserted) return false;
  if (end != begin && is_superseded(end[-1])) {
    AppendPart(end[-1], int64_t{route.range.last} + 1, kMaxNameHash, replacement);
  }
  routes_.insert(routes_.erase(begin, end), replacement.begin(), replacement.end());
  return true;
}

}  // namespace ridgeway
