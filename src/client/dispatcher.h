#pragma once

#include <memory>
#include <vector>

#include "client/call_timer.h"
#include "client/control_caller.h"
#include "client/frame_sender.h"
#include "client/outage_detector.h"
#include "client/router.h"
#include "ridgeway/client_config.h"

namespace ridgeway {

// Drives each call to its final answer or its deadline: the state machine of redirects and retries.
//
// A write keeps its shard and its sequence from its first attempt until that shard gives a final
// reply, so the shard's retry table sees every attempt. A read may change its shard at any retry.
class Dispatcher : private ClientTransport::Handler {
 public:
  Dispatcher(EventLoop& loop, std::unique_ptr<ClientTransport> transport, const Seeds& seeds,
             const ClientConfig& config, ClientStatistics& statistics);

  // Returns nullptr if too many calls are pending. Pass the call to StartCall.
  Call* CreateCall(Operation operation);

  // `call.done` never runs inside this call.
  void StartCall(Call& call);

  ControlCaller& control() { return control_; }

  // While a call's completion runs, `*shard` is the shard of its last attempt. It is 0 at other
  // times, and for a call without a route. `shard` must outlive the dispatcher.
  void SetCompletionShardOutput(ShardId* shard) { completion_shard_ = shard; }

 private:
  void OnFrame(const Address& node, std::string_view frame) override;
  void OnUnreachable(const Address& node) override;
  void OnAuthenticationFailure(const Address& node, const Status& error) override;

  void DispatchCall(Call& call);
  void OnQueryDone();
  void OnWake(Call& call);
  void OnAttemptLost(Call& call, bool is_timeout);
  void OnReply(Call& call, const Address& node, const Reply& reply, TimePoint now);
  void OnFinalReply(Call& call, const Address& node, const Reply& reply, TimePoint now);
  void OnWriteEnded(ShardChannel& channel, const Call& call);
  void WaitForSpace(Call& call);
  void OnNotLeader(Call& call, const Address& node, bool names_leader, Duration leader_delay);
  void OnOverloaded(Call& call, Duration retry_after);
  void ScheduleBacklog(TimePoint now);

  Duration DrawBackoff(TimePoint failing_since);
  void RetryCall(Call& call, Duration delay);
  void SuspendCall(Call& call);
  void UnbindCall(Call& call);
  void ExpireCall(Call& call);
  void FailCall(Call& call, ErrorCode code, std::string_view cause);
  void CompleteCall(Call& call, const Reply& reply);
  TimePoint GetDeadline(const Call& call) const { return call.progress.started_at + timeout_; }

  EventLoop& loop_;
  const Duration timeout_;
  ClientStatistics& statistics_;
  ShardId* completion_shard_ = nullptr;
  std::unique_ptr<ClientTransport> transport_;
  CallPool calls_;
  CallTimer timer_;
  ControlCaller control_;
  Router router_;
  FrameSender sender_;
  OutageDetector outage_;
  CallQueue unrouted_calls_;
};

}  // namespace ridgeway
