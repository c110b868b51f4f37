#pragma once

#include "namespace/namespace.h"
#include "protocol/frame.h"

namespace ridgeway {

// Adds the next hop for a `key` that `space` does not own: the forwarding record of `hint` if there
// is one, or else the fragments of the delegated directory that the walk reaches, if any.
void AddRedirectRoutes(const Namespace& space, const RouteKey& key, const RouteHint& hint,
                       RouteList& routes);

}  // namespace ridgeway
