#include "shard/coordination/owner_locator.h"

#include "base/coverage.h"
#include "base/path.h"
#include "shard/state/redirect.h"

namespace ridgeway {
namespace {

// By then the node's route table has usually caught up.
constexpr Duration kCacheLifetime = 2s;
constexpr size_t kMaxCachedDirectoryCount = 32;
// In the cache, marks a route whose shard knew no next hop.
constexpr ShardId kUnknownShard = 0;

pb::Route GetInitialRootRoute() {
  pb::Route route;
  route.set_prefix("/");
  route.set_directory_id(kRootId);
  route.set_shard(kFirstShard);
  return route;
}

// Returns the route of `routes` that serves `key`. A forwarding record gets `used_prefix`.
std::optional<pb::Route> SelectRoute(const RouteList& routes, uint64_t hash_seed,
                                     const RouteKey& key, const std::string& used_prefix) {
  for (pb::Route route : routes) {
    if (route.prefix().empty()) route.set_prefix(used_prefix);
    if (GetRange(route).Contains(GetFragmentHash(hash_seed, key, route.prefix()))) return route;
  }
  return std::nullopt;
}

}  // namespace

pb::Route OwnerLocator::FindFirstHop(const RouteKey& key) const {
  const Namespace& name_space = context_.state.name_space;
  const Resolution local = name_space.Resolve(key);
  if (local.owned()) return local.partition->GetRoute(name_space.shard());
  RouteList routes;
  AddRedirectRoutes(name_space, key, {.directory_id = 0}, routes);
  const std::optional<pb::Route> hinted = SelectRoute(routes, name_space.hash_seed(), key, {});
  const std::optional<pb::Route> listed = context_.node.cluster.FindRoute(key);
  pb::Route route = hinted.value_or(GetInitialRootRoute());
  if (listed &&
      (!hinted || listed->prefix().size() > route.prefix().size() ||
       (listed->directory_id() == route.directory_id() && listed->version() > route.version()))) {
    route = *listed;
  }
  ApplyCachedRoutes(key, route);
  return route.shard() == kUnknownShard ? GetInitialRootRoute() : route;
}

// Replaces `route` if the cache has a longer prefix, or the same or a later version.
void OwnerLocator::ApplyCachedRoutes(const RouteKey& key, pb::Route& route) const {
  if (context_.loop.Now() >= cache_expiry_) return;
  for (const auto& [prefix, directory] : cache_) {
    if (prefix.size() < route.prefix().size() || !HasPathPrefix(key.directory, prefix)) continue;
    const Fragment* fragment =
        directory.fragments.Find(GetFragmentHash(context_.node.hash_seed, key, prefix));
    if (fragment == nullptr || (prefix == route.prefix() && fragment->version < route.version())) {
      continue;
    }
    route.set_prefix(prefix);
    route.set_directory_id(directory.id);
    SetFragment(*fragment, route);
  }
}

pb::Route OwnerLocator::FollowRedirect(const RouteKey& key, const pb::Route& used,
                                       const RouteList& routes) {
  RIDGEWAY_COVER("shard.call_redirected");
  if (context_.loop.Now() >= cache_expiry_ || cache_.size() >= kMaxCachedDirectoryCount) {
    cache_.clear();
    cache_expiry_ = context_.loop.Now() + kCacheLifetime;
  }
  if (const auto found = cache_.find(used.prefix()); found != cache_.end()) {
    found->second.fragments.Remove(GetRange(used), used.version());
  }
  if (routes.empty()) {
    pb::Route obsolete = used;
    obsolete.set_shard(kUnknownShard);
    CacheRoute(obsolete);
  }
  for (pb::Route route : routes) {
    if (route.prefix().empty()) route.set_prefix(used.prefix());
    CacheRoute(route);
  }
  return SelectRoute(routes, context_.node.hash_seed, key, used.prefix())
      .value_or(GetInitialRootRoute());
}

void OwnerLocator::CacheRoute(const pb::Route& route) {
  CachedDirectory& directory = cache_[route.prefix()];
  if (std::exchange(directory.id, route.directory_id()) != route.directory_id()) {
    directory.fragments.Remove({0, kMaxNameHash}, UINT64_MAX);
  }
  directory.fragments.Remove(GetRange(route), route.version());
  directory.fragments.Assign(ToFragment(route));
}

void OwnerLocator::SetRouteHint(const RouteKey& key, const pb::Route& route,
                                pb::ShardRequest& request) const {
  request.set_route_directory_id(route.directory_id());
  request.set_route_hash(GetFragmentHash(context_.node.hash_seed, key, route.prefix()));
}

}  // namespace ridgeway
