#pragma once

#include <absl/functional/any_invocable.h>

#include "protocol/controller.pb.h"
#include "raft/group_caller.h"

namespace ridgeway {

// Calls the controller's leader. A reply with an error code arrives as that error.
void CallController(raft::GroupCaller& caller, const pb::ControllerRequest& request,
                    Duration timeout, absl::AnyInvocable<void(Result<pb::ControllerReply>)> done);

}  // namespace ridgeway
