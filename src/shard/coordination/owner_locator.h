#pragma once

#include <map>
#include <string>

#include "shard/shard_context.h"

namespace ridgeway {

// Chooses the shard to call for an entry. It briefly caches the routes of redirects, because the
// node's route table is stale just when a directory has split and has the most renames.
class OwnerLocator {
 public:
  // Two shards may redirect to each other during a handover.
  static constexpr int kMaxHopCount = 64;

  explicit OwnerLocator(const ShardContext& context) : context_(context) {}

  pb::Route FindFirstHop(const RouteKey& key) const;

  // Returns the next hop, after the shard of `used` has answered NOT_OWNER with `routes`.
  pb::Route FollowRedirect(const RouteKey& key, const pb::Route& used, const RouteList& routes);

  // Records in `request` that `route` chose its shard.
  void SetRouteHint(const RouteKey& key, const pb::Route& route, pb::ShardRequest& request) const;

 private:
  struct CachedDirectory {
    EntryId id = 0;
    FragmentMap fragments;
  };

  void CacheRoute(const pb::Route& route);
  void ApplyCachedRoutes(const RouteKey& key, pb::Route& route) const;

  const ShardContext& context_;
  std::map<std::string, CachedDirectory> cache_;  // By prefix.
  TimePoint cache_expiry_;
};

}  // namespace ridgeway
