#include "node/controller_call.h"

#include "controller/call_reply.h"

namespace ridgeway {

void CallController(raft::GroupCaller& caller, const pb::ControllerRequest& request,
                    Duration timeout, absl::AnyInvocable<void(Result<pb::ControllerReply>)> done) {
  const bool has_large_reply = request.has_list_reports() || request.control().has_events();
  caller.Call(kControllerGroup, request.SerializeAsString(),
              has_large_reply ? PeerLane::kBulk : PeerLane::kUrgent, timeout,
              [done = std::move(done)](const Result<std::string_view>& bytes) mutable {
                Result<pb::ControllerReply> reply = ParseCallReply<pb::ControllerReply>(bytes);
                if (reply.ok() && reply->error() != 0) {
                  return done(Status(static_cast<ErrorCode>(reply->error()), reply->message()));
                }
                done(std::move(reply));
              });
}

}  // namespace ridgeway
