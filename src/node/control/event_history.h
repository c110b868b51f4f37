#pragma once

#include <absl/functional/any_invocable.h>

#include "protocol/controller.pb.h"
#include "raft/group_caller.h"

namespace ridgeway {

// Like CallController with an events request, but joins all pages of the requested range. `timeout`
// applies to each page. `newer_events` are appended to the result. See also ShortenEvent.
void FetchEvents(raft::GroupCaller& caller, const pb::ControllerRequest& request, Duration timeout,
                 absl::AnyInvocable<void(Result<pb::ControllerReply>)> done,
                 pb::EventsReply newer_events = {});

}  // namespace ridgeway
