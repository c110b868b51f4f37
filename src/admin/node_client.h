#pragma once

#include <memory>

#include "protocol/control.pb.h"
#include "ridgeway/async_client.h"

namespace ridgeway {

// Returns a client whose control requests go only to `node`. Fails with unavailable if that is
// down.
Result<std::unique_ptr<AsyncClient>> ConnectToNode(ClientContext& context,
                                                   const pb::NodeStatus& node, ClientConfig config);

}  // namespace ridgeway
