#pragma once

#include <optional>
#include <string_view>

#include "protocol/route.pb.h"
#include "runtime/host_cache.h"

// The recent answers to route queries in a HostCache, one record for each pb::RouteScope, so that a
// new process loads only the routes that it needs.
namespace ridgeway {

// An older scope would cost more in redirects and route changes than a query does.
inline constexpr Duration kMaxSharedScopeAge = 60s;

// Returns an answer whose scope covers the canonical path `directory`.
std::optional<pb::RouteUpdate> LoadSharedScope(HostCache& cache, std::string_view directory);

// `update` has a scope.
void StoreSharedScope(const pb::RouteUpdate& update, HostCache& cache);

void DiscardSharedScopes(HostCache& cache);

}  // namespace ridgeway
