#include "node/rpc/call_server.h"

#include "base/coding.h"
#include "base/coverage.h"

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

}  // namespace

void CallServer::HandleRequest(NodeId sender, std::string_view message) {
  ByteReader reader(message);
  auto header = reader.ReadFixed<CallRequestHeader>();
  if (!reader.ok()) return;
  raft::CallHandler* handler = replicas_.FindLeaderHandler(header.group);
  if (handler == nullptr) return SendReply(sender, header, CallOutcome::kNotLeader);
  if (header.call_id == kProbeCallId) return AnswerProbe(sender, header, reader.remaining());
  if (!active_calls_.emplace(sender, header.call_id).second) return;
  auto finish = [this, sender, header,
                 arrival = loop_.Now()](const Result<std::string_view>& result) mutable {
    header.send_time_ns += (loop_.Now() - arrival) / 1ns;
    FinishCall(sender, header, result);
  };
  handler->HandleCall(reader.remaining(), GuaranteedCallback(guard_.Wrap(finish)));
}

void CallServer::AnswerProbe(NodeId caller, const CallRequestHeader& request,
                             std::string_view call_ids) {
  std::string unknown_ids;
  for (ByteReader reader(call_ids); reader.remaining().size() >= sizeof(uint64_t);) {
    const auto id = reader.ReadFixed<uint64_t>();
    if (!active_calls_.contains(std::pair(caller, id))) AppendFixed(id, unknown_ids);
  }
  SendReply(caller, request, CallOutcome::kReplied, unknown_ids);
}

void CallServer::FinishCall(NodeId caller, const CallRequestHeader& request,
                            const Result<std::string_view>& result) {
  active_calls_.erase(std::pair(caller, request.call_id));
  if (result.ok()) return SendReply(caller, request, CallOutcome::kReplied, *result);
  // Deferred, because the replica that dropped the callback may be in its destructor.
  loop_.Defer(guard_.Wrap(
      [this, caller, request] { SendReply(caller, request, CallOutcome::kNotLeader); }));
}

void CallServer::SendReply(NodeId caller, const CallRequestHeader& request, CallOutcome outcome,
                           std::string_view payload) {
  const CallReplyHeader header{request, outcome,
                               replicas_.FindLeader(request.group).value_or(kNoNode)};
  if (request.path == CallPath::kRelayed) {
    pb::RelayedMessage message;
    message.mutable_call_reply()->append(GetHeaderBytes(header)).append(payload);
    return router_.SendUp(caller, std::move(message));
  }
  messenger_.SendOnChannel(caller,
                           request.is_bulk != 0 ? PeerPriority::kBulk : PeerPriority::kUrgent,
                           PeerChannel::kCallReply, GetHeaderBytes(header), payload);
}

}  // namespace ridgeway
