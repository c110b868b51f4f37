#pragma once

#include "base/time.h"
#include "protocol/control.pb.h"
#include "ridgeway/async_client.h"
#include "ridgeway/client.h"

namespace ridgeway {

// Sends `request` to any reachable node, over TCP. After unavailable or a broken connection it
// tries other nodes until `timeout`, and then fails with unavailable and the last cause. Any other
// error is the node's answer.
void SendControlRequest(AsyncClient& client, const pb::ControlRequest& request, Duration timeout,
                        ResultCallback<pb::ControlReply> done);

Result<pb::ControlReply> SendControlRequest(Client& client, const pb::ControlRequest& request,
                                            Duration timeout);

}  // namespace ridgeway
