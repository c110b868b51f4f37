#pragma once

#include "namespace/namespace.h"
#include "protocol/frame.h"

// The next hop for a `key` that `name_space` does not own: the forwarding records of the directory
// of `hint` if one has its hash, or else the fragments of the delegated directory that the walk
// reaches, if any.
namespace ridgeway {

// For another shard.
void AddRedirectRoutes(const Namespace& name_space, const RouteKey& key, const RouteHint& hint,
                       RouteList& routes);

// For a client. Only the fragment of `key` is a full route, and the others are packed.
void AddPackedRedirect(const Namespace& name_space, const RouteKey& key, const RouteHint& hint,
                       pb::RouteUpdate& update);

}  // namespace ridgeway
