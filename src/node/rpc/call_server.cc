#include "node/rpc/call_server.h"

#include "base/coding.h"

namespace ridgeway {

// Keeps a call in the active set until its handler answers it or drops its callback.
class CallServer::Registration {
 public:
  Registration(std::shared_ptr<CallSet> calls, CallKey key)
      : calls_(std::move(calls)), key_(std::move(key)) {}
  Registration(Registration&&) = default;
  ~Registration() { Release(); }

  void Release() {
    if (calls_ != nullptr) std::exchange(calls_, nullptr)->erase(key_);
  }

 private:
  std::shared_ptr<CallSet> calls_;
  CallKey key_;
};

void CallServer::HandleRequest(NodeId sender, std::string_view message) {
  ByteReader reader(message);
  const auto header = reader.ReadFixed<CallRequestHeader>();
  if (!reader.ok()) return;
  raft::CallHandler* handler = replicas_.FindLeaderHandler(header.group);
  if (handler == nullptr) return SendReply(sender, header, CallOutcome::kNotLeader);
  const CallKey key(sender, header.call_id);
  if (!active_calls_->insert(key).second) {
    return SendReply(sender, header, CallOutcome::kInProgress);
  }
  handler->HandleCall(
      reader.remaining(),
      guard_.Wrap([this, sender, header, registration = Registration(active_calls_, key)](
                      const Result<std::string_view>& result) mutable {
        registration.Release();
        if (!result.ok()) return SendReply(sender, header, CallOutcome::kNotLeader);
        SendReply(sender, header, CallOutcome::kReplied, *result);
      }));
}

void CallServer::SendReply(NodeId caller, const CallRequestHeader& request, CallOutcome outcome,
                           std::string_view payload) {
  const CallReplyHeader header{request.call_id, outcome,
                               replicas_.FindLeader(request.group).value_or(kNoNode)};
  if (request.is_relayed != 0) {
    pb::RelayedMessage message;
    message.mutable_call_reply()->append(GetHeaderBytes(header)).append(payload);
    return router_.SendUp(caller, std::move(message));
  }
  messenger_.SendOnChannel(caller,
                           request.is_bulk != 0 ? PeerPriority::kBulk : PeerPriority::kUrgent,
                           PeerChannel::kCallReply, GetHeaderBytes(header), payload);
}

}  // namespace ridgeway
