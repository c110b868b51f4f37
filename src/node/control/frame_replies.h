#pragma once

#include <string_view>

#include "protocol/frame.h"
#include "runtime/client_port.h"

namespace ridgeway {

void SendReply(ClientPort& port, const ClientOrigin& origin, const Reply& reply);

// Answers each request of `frame` with `reply`, under that request's id. Stops at a malformed one.
void ReplyToEachRequest(ClientPort& port, const ClientOrigin& origin, std::string_view frame,
                        Reply reply);

// Makes the client try another node. A request to kNodeService also receives `reason`.
void RefuseFrame(ClientPort& port, GroupId destination, const ClientOrigin& origin,
                 std::string_view frame, std::string_view reason);

}  // namespace ridgeway
