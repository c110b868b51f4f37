#include "node/rpc/controller_call.h"

#include "controller/call_reply.h"

namespace ridgeway {
namespace {

// The urgent priority retransmits after 40 ms, and shares its connection with Raft's heartbeats.
constexpr size_t kMaxUrgentRequestBytes = 32 << 10;

}  // namespace

void CallController(raft::GroupCaller& caller, const pb::ControllerRequest& request,
                    Duration timeout, absl::AnyInvocable<void(Result<pb::ControllerReply>)> done) {
  std::string body = request.SerializeAsString();
  const bool is_large = body.size() > kMaxUrgentRequestBytes || request.has_list_reports() ||
                        request.control().has_events();
  caller.Call(kControllerGroup, std::move(body),
              is_large ? PeerPriority::kBulk : PeerPriority::kUrgent, timeout,
              [done = std::move(done)](const Result<std::string_view>& bytes) mutable {
                Result<pb::ControllerReply> reply = ParseCallReply<pb::ControllerReply>(bytes);
                if (reply.ok() && reply->error() != 0) {
                  return done(Status(static_cast<ErrorCode>(reply->error()), reply->message()));
                }
                done(std::move(reply));
              });
}

}  // namespace ridgeway
