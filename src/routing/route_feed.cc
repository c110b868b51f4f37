#include "routing/route_feed.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

// Of a directory's first route. Each further fragment takes about a quarter.
constexpr size_t kMaxPackedRouteBytes = 32;

bool Supersedes(const CompactRoute& route, const CompactRoute& other) {
  return route.directory_id == other.directory_id && route.range == other.range &&
         route.version > other.version;
}

}  // namespace

// A version owns kMaxRouteCount positions. Its further routes are left to redirects.
void RouteFeed::StartVersion(uint64_t map_version) {
  next_position_ = map_version * kMaxRouteCount + 1;
  version_end_position_ = next_position_ + kMaxRouteCount;
  // A snapshot of an earlier version was installed.
  if (HasNumberedChanges(next_position_)) changes_.clear();
}

void RouteFeed::AddRoute(const pb::Route& route) {
  const CompactRoute compact = ToCompactRoute(route);
  if (!IsCanonicalPath(route.prefix()) || !IsValidRoute(compact)) return;
  announced_routes_.RemoveSuperseded(compact);
  if (next_position_ == version_end_position_) return;
  std::erase_if(changes_, [&](const Change& change) {
    return Supersedes(compact, change.route) &&
           (!change.is_withdrawn || change.prefix == route.prefix());
  });
  AppendChange({next_position_++, route.prefix(), HashPrefix(route.prefix()), compact});
}

void RouteFeed::WithdrawRoute(const pb::Route& route) {
  const CompactRoute compact = ToCompactRoute(route);
  if (!IsCanonicalPath(route.prefix()) || !IsValidRoute(compact) ||
      next_position_ == version_end_position_) {
    return;
  }
  // Later positions must not depend on the earlier changes that this node has.
  const uint64_t position = next_position_++;
  const bool has_new_owner = std::ranges::any_of(changes_, [&](const Change& change) {
    return Supersedes(change.route, compact) && change.prefix == route.prefix();
  });
  if (has_new_owner) return;
  AppendChange(
      {position, route.prefix(), HashPrefix(route.prefix()), compact, /*is_withdrawn=*/true});
}

void RouteFeed::AppendChange(Change change) {
  if (changes_.size() == kMaxRouteCount) changes_.pop_front();
  changes_.push_back(std::move(change));
}

uint64_t RouteFeed::AppendChanges(uint64_t position, const Principal& principal,
                                  std::string& output) const {
  const size_t max_output_bytes = output.size() + kMaxRoutesPerReply * kMaxPackedRouteBytes;
  announced_routes_.AppendRoutes(principal, max_output_bytes, output);
  auto change = std::ranges::lower_bound(changes_, position, {}, &Change::position);
  const auto end =
      change + std::min<ptrdiff_t>(changes_.end() - change,
                                   (max_output_bytes - output.size()) / kMaxPackedRouteBytes);
  while (change != end) {
    const Change& first = *change;
    absl::InlinedVector<CompactRoute, kMaxRoutesPerReply> fragments;
    for (; change != end && change->prefix_hash == first.prefix_hash; ++change) {
      fragments.push_back(change->route);
      if (change->is_withdrawn) fragments.back().directory_id = kWithdrawnRouteId;
      position = change->position + 1;
    }
    if (principal.Permits(first.prefix, Access::kRead)) {
      AppendPackedRoutes(first.prefix_hash, fragments, output);
    }
  }
  return position;
}

}  // namespace ridgeway
