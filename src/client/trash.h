#pragma once

#include "ridgeway/async_client.h"

namespace ridgeway {

// Moves the tree `path` to the trash as if `original` described its removal. Its retention period
// starts anew. Needs the admin role.
void RecreateTrashedTree(AsyncClient& client, std::string_view path, const TrashedTree& original,
                         StatusCallback done);

}  // namespace ridgeway
