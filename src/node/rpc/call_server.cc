#include "node/rpc/call_server.h"

#include "base/coding.h"
#include "base/coverage.h"
#include "protocol/shard.pb.h"

namespace ridgeway {
namespace {

// Runs a callback exactly once: with an error, if it is destroyed before it is called.
class GuaranteedCallback {
 public:
  explicit GuaranteedCallback(raft::CallCallback callback) : callback_(std::move(callback)) {}
  GuaranteedCallback(GuaranteedCallback&& other) noexcept
      : callback_(std::exchange(other.callback_, nullptr)) {}

  ~GuaranteedCallback() {
    if (!callback_) return;
    RIDGEWAY_COVER("call.dropped_by_handler");
    callback_(Status(ErrorCode::kUnavailable, "the handler dropped the call"));
  }

  void operator()(Result<std::string_view> result) {
    std::exchange(callback_, nullptr)(std::move(result));
  }

 private:
  raft::CallCallback callback_;
};

NodeId GetCaller(NodeId sender, const CallRequestHeader& request) {
  return request.path == CallPath::kProxyToCallee ? request.remote_node : sender;
}

bool IsGarbageDelivery(GroupId group, std::string_view payload) {
  pb::ShardRequest request;
  return group != kControllerGroup && request.ParseFromArray(payload.data(), payload.size()) &&
         request.garbage().has_read_limit();
}

}  // namespace

void CallServer::HandleRequest(NodeId sender, std::string_view message) {
  ByteReader reader(message);
  auto header = reader.ReadFixed<CallRequestHeader>();
  if (!reader.ok()) return;
  if (header.path == CallPath::kCallerToProxy) {
    RIDGEWAY_COVER("call.forwarded_by_proxy");
    const NodeId callee = header.SwitchLink(sender);
    return messenger_.SendOnChannel(callee, header.GetPriority(), PeerChannel::kCallRequest,
                                    GetHeaderBytes(header), reader.remaining());
  }
  raft::CallHandler* handler = replicas_.FindLeaderHandler(header.group);
  if (handler == nullptr) return SendReply(sender, header, CallOutcome::kNotLeader);
  if (header.call_id == kProbeCallId) return AnswerProbe(sender, header, reader.remaining());
  // The caller may not know of the conflict yet. An empty pb::GarbageReply has nothing to deliver.
  if (fork_detector_.KnowsOfConflict() && IsGarbageDelivery(header.group, reader.remaining()))
    return SendReply(sender, header, CallOutcome::kReplied);
  if (!active_calls_.emplace(GetCaller(sender, header), header.call_id).second) return;
  auto finish = [this, sender, header,
                 arrival = loop_.Now()](const Result<std::string_view>& result) mutable {
    header.send_time_ns += (loop_.Now() - arrival) / 1ns;
    FinishCall(sender, header, result);
  };
  handler->HandleCall(reader.remaining(), GuaranteedCallback(guard_.Wrap(finish)));
}

void CallServer::AnswerProbe(NodeId sender, const CallRequestHeader& request,
                             std::string_view call_ids) {
  std::string unknown_ids;
  for (ByteReader reader(call_ids); reader.remaining().size() >= sizeof(uint64_t);) {
    const auto id = reader.ReadFixed<uint64_t>();
    if (!active_calls_.contains(std::pair(GetCaller(sender, request), id)))
      AppendFixed(id, unknown_ids);
  }
  SendReply(sender, request, CallOutcome::kReplied, unknown_ids);
}

void CallServer::FinishCall(NodeId sender, const CallRequestHeader& request,
                            const Result<std::string_view>& result) {
  active_calls_.erase(std::pair(GetCaller(sender, request), request.call_id));
  if (result.ok()) return SendReply(sender, request, CallOutcome::kReplied, *result);
  // Deferred, because the replica that dropped the callback may be in its destructor.
  loop_.Defer(guard_.Wrap(
      [this, sender, request] { SendReply(sender, request, CallOutcome::kNotLeader); }));
}

void CallServer::SendReply(NodeId sender, const CallRequestHeader& request, CallOutcome outcome,
                           std::string_view payload) {
  const CallReplyHeader header{request, outcome,
                               replicas_.FindLeader(request.group).value_or(kNoNode)};
  if (request.path == CallPath::kRelayed) {
    pb::RelayedMessage message;
    message.mutable_call_reply()->append(GetHeaderBytes(header)).append(payload);
    return router_.SendUp(sender, std::move(message));
  }
  messenger_.SendOnChannel(sender, request.GetPriority(), PeerChannel::kCallReply,
                           GetHeaderBytes(header), payload);
}

}  // namespace ridgeway
