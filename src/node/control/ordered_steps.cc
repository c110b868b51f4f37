#include "node/control/ordered_steps.h"

#include "node/rpc/controller_call.h"
#include "protocol/change_history.h"

namespace ridgeway {
namespace {

// Without the record of its end, a late copy can repeat the command, but cannot undo a later one.
constexpr Duration kCompletionTimeout = 2s;

// A reply for the garbage queues has a result for each shard, which no record can reproduce.
bool IsFinal(const Result<pb::ControlReply>& result) {
  if (!result.ok()) return result.code() != ErrorCode::kUnavailable;
  return !result->has_garbage() && result->relay().error() == 0;
}

ControlCallback RecordCompletion(raft::GroupCaller& caller, const pb::ChangeStamp& stamp,
                                 ControlCallback done) {
  return [&caller, stamp, done = std::move(done)](const Result<pb::ControlReply>& result) mutable {
    if (!IsFinal(result)) return done(result);
    pb::ControllerRequest call;
    *call.mutable_complete_command() = MakeRecord(stamp, stamp.sequence() - 1, result.status());
    CallController(caller, call, kCompletionTimeout,
                   [result, done = std::move(done)](const auto&) mutable { done(result); });
  };
}

}  // namespace

void RunOrderedSteps(EventLoop& loop, raft::GroupCaller& caller, const pb::ControllerRequest& call,
                     Duration timeout, StepRunner run_steps, ControlCallback done) {
  if (call.control().stamp().id() == 0) return run_steps({}, timeout, std::move(done));
  auto on_reply = [&loop, &caller, deadline = loop.Now() + timeout,
                   run_steps = std::move(run_steps),
                   done = std::move(done)](const Result<pb::ControllerReply>& reply) mutable {
    if (!reply.ok()) return done(reply.status());
    if (!reply->has_step_stamp()) return done(reply->control());
    if (loop.Now() >= deadline) {
      return done(Status(ErrorCode::kUnavailable, "the controller answered after the timeout"));
    }
    run_steps(reply->step_stamp(), deadline - loop.Now(),
              RecordCompletion(caller, reply->step_stamp(), std::move(done)));
  };
  CallController(caller, call, timeout, std::move(on_reply));
}

}  // namespace ridgeway
