#pragma once

#include <string_view>

#include "namespace/namespace.h"
#include "protocol/frame.h"
#include "runtime/client_port.h"

namespace ridgeway {

// Returns why the leader refuses the write `request` with permission_denied, or an empty string. It
// protects shared files from programs that free data themselves, and attributes from clients that
// cannot see them. It misses changes that are not applied yet. The garbage queue needs no such
// check, and WriteEnvironment::refuses_attribute_loss repeats that of the attributes.
std::string_view FindSharingRefusal(const Namespace& name_space, const ClientOrigin& origin,
                                    const Request& request);

}  // namespace ridgeway
