#include "client/calls/dispatcher.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway {
namespace {

using State = Call::State;

// Two redirects are normal for a stale cache. More mean a handover or a loop.
constexpr uint32_t kImmediateRedirectCount = 2;

// Calls that started this recently may have started after the network returned.
constexpr Duration kMinBacklogAge = 1s;

// A call of the backlog is sent alone when only this much of its timeout is left.
constexpr Duration kBacklogDeadlineMargin = 100ms;

// A shorter silence is a failover or a queue. It causes no route query from all clients at once.
constexpr Duration kMinUnresponsiveDuration = 500ms;

// A write that was sent must return to the same shard, even after a split has ended the overload.
constexpr Duration kMaxWritePacingInterval = 500ms;

// Three timeouts at the leader, and a follower's report after each: more than a checkpoint's start.
constexpr uint32_t kMinPacedFailureCount = 6;

// A write that waits for space is resent when an older write ends, or else after this delay.
constexpr Duration kSpaceRetryDelay = 500ms;

bool IsFinal(Disposition disposition) {
  return disposition != Disposition::kNotLeader && disposition != Disposition::kOverloaded;
}

}  // namespace

Dispatcher::Dispatcher(CallScheduler& scheduler, std::unique_ptr<ClientTransport> transport,
                       const Seeds& seeds, const ClientConfig& config, ClientStatistics& statistics)
    : loop_(scheduler.loop()),
      timeout_(config.timeout),
      statistics_(statistics),
      scheduler_(scheduler),
      transport_(std::move(transport)),
      router_(loop_, control_, config.max_cached_routes, [this] { OnQueryDone(); }),
      sender_(scheduler, *transport_, router_.clock(), timeout_, statistics),
      control_(loop_, *transport_, seeds, statistics) {
  transport_->SetHandler(this);
}

Dispatcher::~Dispatcher() {
  while (!calls_.empty()) {
    Call& call = calls_.front();
    UnbindCall(call);
    scheduler_.timer().CancelCall(call);
    scheduler_.pool().ReleaseCall(call);
  }
}

Call* Dispatcher::CreateCall(Operation operation) {
  if (call_count_ == kMaxCallCount || scheduler_.pool().IsFull()) return nullptr;
  PrefetchLine(transport_.get());
  Call& call = scheduler_.pool().AcquireCall(*this);
  calls_.push_back(call);
  ++call_count_;
  call.request.operation = operation;
  return &call;
}

void Dispatcher::StartCall(Call& call) {
  ++statistics_.request_count;
  call.request.path = call.path;
  call.progress.started_at = loop_.Now();
  scheduler_.AddStartedCall(call);
}

void Dispatcher::PrefetchSendState(const Call& call) const {
  transport_->PrefetchState();
  router_.PrefetchChannel(call);
}

void Dispatcher::OnRouteChosen(Call& call) {
  BindCall(call);
  if (ShardChannel* const channel = call.binding.channel) {
    sender_.EnqueueBacklog(channel->GetClassState(call.GetRequestClass()));
  }
}

void Dispatcher::DispatchCall(Call& call) {
  if (!call.IsInDoubt()) router_.ChooseRoute(call);
  BindCall(call);
}

void Dispatcher::BindCall(Call& call) {
  if (!call.IsInDoubt()) {
    ShardChannel* const channel = router_.ResolveCall(call);
    if (channel != call.binding.channel) call.binding = {.channel = channel};
  }
  if (call.binding.channel != nullptr) return sender_.EnqueueCall(call);
  call.progress.state = State::kAwaitingRoute;
  unrouted_calls_.push_back(call);
  scheduler_.timer().ScheduleCall(call, GetDeadline(call));
  router_.QueryRoute(call);
}

void Dispatcher::OnQueryDone() {
  CallQueue calls;
  calls.swap(unrouted_calls_);
  // The first call goes last, so that one that cannot be routed does not take every query.
  calls.shift_forward();
  while (!calls.empty()) {
    Call& call = calls.front();
    calls.pop_front();
    DispatchCall(call);
  }
  if (outage_.IsOffline()) router_.ProbeCluster();
}

void Dispatcher::OnWake(Call& call) {
  if (loop_.Now() >= GetDeadline(call)) return ExpireCall(call);
  if (call.progress.state == State::kInFlight) return OnAttemptLost(call, /*is_timeout=*/true);
  RetryCall(call, Duration::zero());
}

void Dispatcher::OnUnreachable(const Address& node) {
  control_.OnUnreachable(node);
  CallQueue& calls = scheduler_.GetInFlightCalls(*this, node);
  for (auto next = calls.begin(); next != calls.end();) {
    Call& call = *next++;  // OnAttemptLost removes only this call from the list.
    if (call.owner == this && call.binding.node == node) OnAttemptLost(call, /*is_timeout=*/false);
  }
}

void Dispatcher::OnAttemptLost(Call& call, bool is_timeout) {
  const TimePoint now = loop_.Now();
  Call::Binding& binding = call.binding;
  ReplicaSet& replicas = binding.channel->replicas;
  TimeoutBackoff& backoff = binding.channel->timeout_backoff;
  binding.needs_token = is_timeout;
  binding.was_hinted = false;
  const bool asks_follower =
      call.IsInDoubt() && binding.node == replicas.GetLeader() && replicas.replicas().size() > 1;
  if (asks_follower) binding.target = Call::Target::kFollower;
  if (is_timeout) {
    ++statistics_.timeout_count;
    backoff.OnTimeout(binding.sent_at);
    ShardChannel::RequestClassState& state = binding.channel->GetClassState(call.GetRequestClass());
    state.window.OnCongestion(binding.sent_at, now);
    // A shard that is only silent may be back at any time, so its interval follows the silence.
    const Duration silence = backoff.GetUnresponsiveDuration(now);
    // A follower tells a slow leader from a paused one, for which pacing would delay the failover.
    if ((replicas.IsBusy(now) && !asks_follower) || silence >= kMinUnresponsiveDuration) {
      const Duration busy_limit = call.IsInDoubt() ? kMaxWritePacingInterval : Duration::max();
      state.pacer.OnLoss(now - binding.sent_at, replicas.IsBusy(now) ? busy_limit : silence / 4);
    }
  }
  replicas.SuspectReplica(binding.node, is_timeout ? binding.sent_at : now, now);

  outage_.OnUnresponsive(binding.node, control_.GetNodeCount(), now);
  if (outage_.IsOffline()) {
    RIDGEWAY_COVER("client.offline");
    sender_.Pause();
    router_.ProbeCluster();
  }
  if (++binding.failure_count == 1) return RetryCall(call, Duration::zero());
  if (!is_timeout ||
      backoff.GetUnresponsiveDuration(now) >=
          kMinUnresponsiveDuration + loop_.GenerateDuration(3 * kMinUnresponsiveDuration)) {
    router_.RecheckRoute(call);
  }
  RetryCall(call, GenerateBackoff(binding.first_sent_at));
}

void Dispatcher::OnFrame(const Address& node, std::string_view frame) {
  PrefetchState();
  const TimePoint now = loop_.Now();
  if (outage_.OnFrame(now)) {
    sender_.Resume();
    ScheduleBacklog(now);
  }
  ByteReader reader(frame);
  Reply reply;
  while (!reader.empty() && DecodeReply(reader, reply)) {
    if (CallPool::IsControlId(reply.request_id)) {
      control_.OnReply(node, reply);
    } else if (Call* const call = scheduler_.pool().FindCall(*this, reply.request_id)) {
      OnReply(*call, node, reply, now);
    }
  }
}

// All clients return together, each with the calls of the whole outage. Recent calls go at once.
// The others wait for frames of new calls, but no longer than they took to arrive, so a client that
// was blocked on its calls sends them at once.
void Dispatcher::ScheduleBacklog(TimePoint now) {
  std::vector<Call*> calls;
  for (Call& call : calls_) {
    const State state = call.progress.state;
    if (state == State::kQueued || state == State::kBackingOff) calls.push_back(&call);
  }
  if (calls.empty()) return;
  std::ranges::stable_sort(calls, {}, [](const Call* call) { return call->progress.started_at; });
  const Duration period = calls.back()->progress.started_at - calls.front()->progress.started_at;
  const Duration delay = period / 2 + loop_.GenerateDuration(period / 2);
  for (Call* call : calls) {
    const bool is_recent = now - call->progress.started_at < kMinBacklogAge;
    RetryCall(*call, is_recent
                         ? Duration::zero()
                         : std::min(delay, GetDeadline(*call) - now - kBacklogDeadlineMargin));
    if (call->progress.state == State::kBackingOff && call->binding.channel != nullptr) {
      call->binding.channel->GetClassState(call->GetRequestClass()).backlog.push_back(*call);
    }
  }
}

void Dispatcher::OnReply(Call& call, const Address& node, const Reply& reply, TimePoint now) {
  ReplicaSet& replicas = call.binding.channel->replicas;
  replicas.OnReply(node, now);
  call.binding.channel->timeout_backoff.OnReply(now);
  if (reply.busy) replicas.SpreadReads(now);
  if (reply.request_id != CallPool::GetRequestId(call)) outage_.OnLateReply(now);
  router_.ApplyFeed(reply);
  const bool names_leader =
      (!reply.routes.empty() || reply.disposition == Disposition::kNotOwner) &&
      router_.ApplyReply(call, reply);
  if (reply.error == ErrorCode::kNoSpace) call.binding.channel->is_out_of_space = true;
  if (IsFinal(reply.disposition)) return OnFinalReply(call, node, reply, now);

  // The retry after an earlier attempt has been decided already.
  if (call.progress.state != State::kInFlight || reply.request_id != CallPool::GetRequestId(call)) {
    return;
  }
  ++call.binding.failure_count;
  const Duration retry_after = std::chrono::microseconds(reply.retry_after_us);
  call.binding.waits_for_space = reply.error == ErrorCode::kNoSpace;
  if (call.binding.waits_for_space) return WaitForSpace(call);
  if (reply.disposition == Disposition::kOverloaded) return OnOverloaded(call, retry_after);
  OnNotLeader(call, node, names_leader, retry_after);
}

void Dispatcher::OnFinalReply(Call& call, const Address& node, const Reply& reply, TimePoint now) {
  ShardChannel& channel = *call.binding.channel;
  if (reply.request_id == CallPool::GetRequestId(call)) {
    sender_.AddRoundTrip(call, now - call.binding.sent_at);
  } else if (CallPool::IsFirstAttempt(call, reply.request_id)) {
    sender_.AddRoundTrip(call, now - call.binding.first_sent_at);
  }
  channel.GetClassState(call.GetRequestClass()).window.OnAnswer();
  channel.GetClassState(call.GetRequestClass()).pacer.OnAnswer(reply.busy);
  channel.retry_budget.OnAnswer(call.binding.needs_token || call.binding.holds_token, now);
  // A follower too redirects a fenced write.
  if (call.IsInDoubt() && reply.disposition != Disposition::kNotOwner) {
    channel.replicas.OnWriteAnswered(node);
  }
  if (call.IsInDoubt()) channel.retained_result_bytes += kRetryRecordBytes + reply.entry.size();
  if (call.binding.checks_space) channel.is_out_of_space = reply.error == ErrorCode::kNoSpace;

  if (reply.disposition == Disposition::kAnswered) return CompleteCall(call, reply);
  if (reply.disposition == Disposition::kExpired) {
    RIDGEWAY_COVER("client.expired_write");
    return FailCall(call, ErrorCode::kUnavailable, "the shard no longer remembers the request");
  }
  UnbindCall(call);
  if (call.GetRequestClass() == RequestClass::kWrite) OnWriteEnded(channel, call);
  const bool is_redirect = reply.disposition == Disposition::kNotOwner;
  if (is_redirect) ++statistics_.redirect_count;
  const bool is_immediate = is_redirect && call.progress.redirect_count <= kImmediateRedirectCount;
  RetryCall(call, is_immediate ? Duration::zero() : GenerateBackoff(call.progress.started_at));
}

// A write that has ended frees the space of its result. Resending two waiting writes for it, oldest
// first, lets the number in flight grow until it fills the client's quota.
void Dispatcher::OnWriteEnded(ShardChannel& channel, const Call& call) {
  if (channel.writes_in_doubt.empty()) return sender_.ReleaseResultsIfIdle(channel, call.path);
  if (!channel.has_waiting_writes) return;
  const uint64_t lowest_sequence = channel.writes_in_doubt.front().request.write_id.sequence;
  int resent_count = 0;
  for (Call& write : channel.writes_in_doubt) {
    if (write.progress.state != State::kBackingOff || !write.binding.waits_for_space) continue;
    if (++resent_count > 2 || write.request.write_id.lowest_sequence == lowest_sequence) return;
    RetryCall(write, Duration::zero());
  }
  channel.has_waiting_writes = false;
}

// The shard has answered promptly, so neither the window nor the retry budget shrinks.
void Dispatcher::WaitForSpace(Call& call) {
  Call::Binding& binding = call.binding;
  ShardChannel& channel = *binding.channel;
  channel.has_waiting_writes = true;
  binding.needs_token = false;
  if (std::exchange(binding.holds_token, false)) {
    channel.retry_budget.OnAnswer(/*used_token=*/true, loop_.Now());
  }
  const bool follows_older_write = call.IsInDoubt() && &channel.writes_in_doubt.front() != &call;
  RetryCall(call,
            GenerateBackoff(binding.first_sent_at) + (follows_older_write ? kSpaceRetryDelay : 0s));
}

void Dispatcher::OnNotLeader(Call& call, const Address& node, bool names_leader,
                             Duration leader_delay) {
  ++statistics_.not_leader_count;
  Call::Binding& binding = call.binding;
  ReplicaSet& replicas = binding.channel->replicas;
  binding.needs_token = false;
  const bool follows_hint = names_leader && replicas.GetLeader() != node;
  if (follows_hint) {
    binding.target = Call::Target::kLeader;
  } else {
    replicas.SuspectReplica(node, loop_.Now(), loop_.Now());
  }
  if (binding.failure_count > replicas.replicas().size()) router_.RecheckRoute(call);
  if (leader_delay > Duration::zero() && binding.attempt_count > 1) {
    RIDGEWAY_COVER("client.waits_for_slow_leader");
    if (binding.failure_count >= kMinPacedFailureCount) {
      binding.channel->GetClassState(RequestClass::kWrite)
          .pacer.OnLoss(leader_delay / 2, kMaxWritePacingInterval);
    }
    binding.holds_token = false;
    return RetryCall(call, leader_delay);
  }
  // The failed attempt that the hint leads to has the backoff. Only hints in a circle need one
  // here.
  const bool is_immediate = follows_hint && !std::exchange(binding.was_hinted, true);
  RetryCall(call, is_immediate ? Duration::zero() : GenerateBackoff(binding.first_sent_at));
}

void Dispatcher::OnOverloaded(Call& call, Duration retry_after) {
  ++statistics_.overloaded_count;
  Call::Binding& binding = call.binding;
  binding.channel->GetClassState(call.GetRequestClass())
      .window.OnCongestion(binding.sent_at, loop_.Now());
  binding.needs_token = true;
  RetryCall(call, retry_after + GenerateBackoff(binding.first_sent_at));
}

// Full jitter under a limit that is proportional to the duration of the failure, and so grows
// exponentially with the attempts. It adds at most a quarter to the stall of a failover.
Duration Dispatcher::GenerateBackoff(TimePoint failing_since) {
  return loop_.GenerateDuration(
      std::clamp<Duration>((loop_.Now() - failing_since) / 4, 4ms, 500ms));
}

void Dispatcher::RetryCall(Call& call, Duration delay) {
  SuspendCall(call);
  if (IsBugInjected("client_new_sequence")) UnbindCall(call);
  if (delay <= Duration::zero()) return DispatchCall(call);
  call.progress.state = State::kBackingOff;
  scheduler_.timer().ScheduleCall(call, std::min(loop_.Now() + delay, GetDeadline(call)));
}

// Takes the call out of its queue or its window, and leaves its timer to the caller.
void Dispatcher::SuspendCall(Call& call) {
  if (call.progress.state == State::kInFlight) {
    ShardChannel& channel = *call.binding.channel;
    ShardChannel::RequestClassState& state = channel.GetClassState(call.GetRequestClass());
    state.window.Release();
    if (state.HasQueuedCalls()) sender_.RequestFlush(channel, call.GetRequestClass());
  }
  call.queue_hook.unlink();
  call.progress.state = State::kIdle;
}

void Dispatcher::UnbindCall(Call& call) {
  SuspendCall(call);
  call.sequence_hook.unlink();
  call.binding = {};
}

// The fault may be the node's, so it counts as unreachable while a query asks the other nodes.
void Dispatcher::OnAuthenticationFailure(const Address& node, const Status& error) {
  if (!control_.RecordRejection(node, error)) {
    OnUnreachable(node);
    return router_.ProbeCluster();
  }
  // Later writes wait for a query, and so fail without being in doubt.
  router_.InvalidateClock();
  std::vector<Call*> failed_calls;  // Callbacks may start new calls.
  for (Call& call : calls_) {
    if (call.progress.state != State::kIdle) failed_calls.push_back(&call);
  }
  control_.FailRequests(error);
  for (Call* call : failed_calls) FailCall(*call, error.code(), error.message());
}

void Dispatcher::ExpireCall(Call& call) {
  std::string cause = fmt::format("timed out after {:g} s", ToSeconds(timeout_));
  if (call.binding.channel != nullptr && !outage_.IsOffline()) {
    cause += fmt::format(" without an answer from shard {}", call.binding.channel->shard);
  } else if (!control_.GetLastFailure().empty()) {
    cause += ": " + control_.GetLastFailure();
  } else if (call.progress.state == State::kBackingOff) {
    cause += " of redirects or lock conflicts";
  }
  FailCall(call, ErrorCode::kUnavailable, cause);
}

void Dispatcher::FailCall(Call& call, ErrorCode code, std::string_view cause) {
  CompleteCall(call,
               {.error = call.IsInDoubt() ? ErrorCode::kOutcomeUnknown : code, .payload = cause});
}

void Dispatcher::CompleteCall(Call& call, const Reply& reply) {
  ShardChannel* const channel = call.binding.channel;
  if (completion_shard_ != nullptr && channel != nullptr) *completion_shard_ = channel->shard;
  UnbindCall(call);
  scheduler_.timer().CancelCall(call);
  call.done(call, reply);
  if (completion_shard_ != nullptr) *completion_shard_ = 0;
  if (channel != nullptr && call.GetRequestClass() == RequestClass::kWrite)
    OnWriteEnded(*channel, call);
  --call_count_;
  scheduler_.pool().ReleaseCall(call);
}

}  // namespace ridgeway
