#pragma once

#include <memory>
#include <vector>

#include "client/calls/call_scheduler.h"
#include "client/calls/control_caller.h"
#include "client/calls/frame_sender.h"
#include "client/calls/route_confirmations.h"
#include "client/flow/outage_detector.h"
#include "client/flow/retry_policy.h"
#include "client/routing/route_freshness.h"
#include "client/routing/router.h"
#include "ridgeway/client_config.h"

namespace ridgeway {

// Drives each call to its final answer or its deadline: the state machine of redirects and retries.
// RetryPolicy decides where and when a failed attempt is repeated.
//
// A write keeps its shard and its sequence from its first attempt until that shard gives a final
// reply, so the shard's retry table sees every attempt. A read may change its shard at any retry.
class Dispatcher : private ClientTransport::Handler {
 public:
  static constexpr size_t kMaxCallCount = 1 << 20;

  Dispatcher(CallScheduler& scheduler, std::unique_ptr<ClientTransport> transport,
             const Seeds& seeds, const ClientConfig& config, ClientStatistics& statistics);

  // Drops the pending calls without completing them.
  ~Dispatcher() override;

  // Starts to load the members that every call uses.
  void PrefetchState() const {
    const auto* const end = reinterpret_cast<const char*>(&control_);
    PrefetchBytes(this, end - reinterpret_cast<const char*>(this));
  }

  // Returns nullptr if too many calls are pending. Pass the call to StartCall.
  Call* CreateCall(Operation operation);

  // `call.done` never runs inside this call.
  void StartCall(Call& call);

  // Ends the calls and control requests of abandoned operations with outcome_unknown. Call it after
  // setting an AbandonmentFlag, and outside any callback.
  void FailAbandonedCalls();

  Duration timeout() const { return timeout_; }
  ControlCaller& control() { return control_; }
  ClientTransport& transport() { return *transport_; }
  HotShards& hot_shards() { return policy_.hot_shards(); }

  // The number of times that the client has followed its cluster to a restored one.
  uint32_t cluster_change_count() const { return cluster_change_count_; }

  // While a call's completion runs, `*shard` is the shard of its last attempt. It is 0 at other
  // times, and for a call without a route. `shard` must outlive the dispatcher.
  void SetCompletionShardOutput(ShardId* shard) { completion_shard_ = shard; }

  // For the scheduler. The first two require a started call whose route is set.
  void PrefetchSendState(const Call& call) const;
  void OnRouteChosen(Call& call) { BindCall(call); }
  void OnWake(Call& call);
  const Router& router() const { return router_; }

 private:
  void OnFrame(const Address& node, std::string_view frame) override;
  void OnUnreachable(const Address& node) override;
  void OnAuthenticationFailure(const Address& node, const Status& error) override;
  void OnClusterChosen(const Result<ClusterChoice>& choice) override;
  std::vector<Address> GetKnownNodes() const override { return control_.nodes(); }
  bool AwaitsReplies() const override { return call_count_ > 0 || control_.HasRequests(); }
  void PrefetchReplyState() const override;

  bool CanCreateCall() { return call_count_ < kMaxCallCount && !scheduler_.pool().IsFull(); }
  bool IsRouteStale(const Call& call) const {
    return freshness_.IsStale() || router_.IsRouteWithdrawn(call);
  }
  void DispatchCall(Call& call);
  void DispatchCalls(CallQueue& calls);
  void BindCall(Call& call);
  void OnQueryDone();
  void ConfirmRoute(Call& write);
  void ReconfirmSharingWrites(const Call& lookup);
  void RerouteUnsentCalls();
  void RerouteUnsentCalls(CallQueue& calls);
  void OnTimeout(Call& call);
  void OnAttemptLost(Call& call, const RetryPolicy::Decision& decision);
  void ApplyDecision(Call& call, const RetryPolicy::Decision& decision);
  void OnReply(Call& call, const Address& node, const Reply& reply, TimePoint now);
  void OnReadInDoubt(Call& call, const Address& node, const Reply& reply, TimePoint now);
  void OnFinalReply(Call& call, const Address& node, const Reply& reply, TimePoint now);
  void OnWriteEnded(ShardChannel& channel, const Call& call);
  void ResendWritesToLeader(ShardChannel& channel, const Call* answered_write = nullptr);
  void ResendLookupsToRelays();
  void EndOutage(TimePoint now);

  void RetryCall(Call& call, Duration delay);
  static void SuspendCall(Call& call);
  void UnbindCall(Call& call);
  void ExpireCall(Call& call);
  void FailAllCalls(const Status& error);
  void FailCall(Call& call, ErrorCode code, std::string_view cause);
  void CompleteCall(Call& call, const Reply& reply);
  TimePoint GetDeadline(const Call& call) const { return call.progress.started_at + timeout_; }

  EventLoop& loop_;
  const Duration timeout_;
  ClientStatistics& statistics_;
  ShardId* completion_shard_ = nullptr;
  CallScheduler& scheduler_;
  std::unique_ptr<ClientTransport> transport_;
  CallList<&Call::owner_hook> calls_;
  size_t call_count_ = 0;
  OutageDetector outage_;
  RouteFreshness freshness_;
  RouteConfirmations confirmations_;
  RetryPolicy policy_;
  Router router_;
  FrameSender sender_;
  ControlCaller control_;  // This and the later members are not prefetched.
  uint32_t cluster_change_count_ = 0;
  CallQueue unrouted_calls_;
};

}  // namespace ridgeway
