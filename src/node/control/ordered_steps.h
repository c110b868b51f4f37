#pragma once

#include <absl/functional/any_invocable.h>

#include "protocol/controller.pb.h"
#include "raft/group_caller.h"
#include "runtime/event_loop.h"

namespace ridgeway {

using ControlCallback = absl::AnyInvocable<void(const Result<pb::ControlReply>&)>;

// Executes a command on the shards, and passes `stamp` with each call that changes one.
using StepRunner =
    absl::AnyInvocable<void(const pb::ChangeStamp& stamp, Duration timeout, ControlCallback done)>;

// Has the controller order `call.control`, which has ChangeKind::kShardSteps. Calls `run_steps`
// unless the request lacks a current stamp, or another copy has completed it. In the last case,
// `done` gets that copy's error or an empty reply.
void RunOrderedSteps(EventLoop& loop, raft::GroupCaller& caller, const pb::ControllerRequest& call,
                     Duration timeout, StepRunner run_steps, ControlCallback done);

}  // namespace ridgeway
