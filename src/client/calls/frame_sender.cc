#include "client/calls/frame_sender.h"

#include "base/check.h"
#include "base/coverage.h"
#include "client/flow/backoff.h"

namespace ridgeway {
namespace {

// This many small results take about half of kMinRetryQuotaBytes.
constexpr uint64_t kMaxRetainedResultCount = 4;
// Values of WriteSession::dependency.
constexpr uint32_t kNoShard = 0;
constexpr uint32_t kUnknownShard = UINT32_MAX;

using Delivery = ClientTransport::Delivery;

// This many calls at once are bulk work, which uses TCP while it is sustained. Independent
// requests never reach the threshold, so they open no connection.
constexpr size_t kMinStreamCallCount = 96;
// A write costs the nodes at least as much as this many lookups, and counts as that many calls,
// except after a stall of the stream.
constexpr size_t kLookupsPerWrite = 6;
constexpr size_t kMaxStreamBatchBytes = 16 << 10;
constexpr size_t kMaxDatagramBatchBytes = kMaxDatagramFrameBytes - RequiredEntry::kMaxPrefixBytes;

// The minimum rate of retries, for all queues of a client together, is one frame in this interval.
constexpr Duration kMinForcedRetryInterval = 125ms;

// Exceeds the encoded size of a typical request without its path.
constexpr size_t kRequestOverheadBytes = 64;

// Up to this many requests cost a node less than their datagram does.
constexpr size_t kMaxSmallFrameCallCount = 8;

// So the lookups of an outage drain at twice the rate of new ones, which a busy client can afford.
constexpr size_t kBacklogCallsPerFrame = 2;

// How long a refused write keeps its issue time, which is its priority in lock conflicts.
constexpr int64_t kMaxInheritedAgeUs = 5'000'000;

// Unlike CallQueue::size, this does not visit a long queue.
bool HasAtLeast(const CallQueue& calls, size_t min_count) {
  auto call = calls.begin();
  for (; min_count > 0 && call != calls.end(); ++call) --min_count;
  return min_count == 0;
}

TimePoint FindEarliestStart(const CallQueue& calls) {
  TimePoint earliest = TimePoint::max();
  for (const Call& call : calls) earliest = std::min(earliest, call.progress.started_at);
  return earliest;
}

// A shard that is late with a write may have lost the partition, or its leader. Writes that are not
// sent until it replies can still follow a new route, and otherwise share one frame. An attempt
// from before `explained_until` was lost to an outage or an overload, or the shard has replied
// since.
bool AwaitsLateReply(const ShardChannel& channel, const WriteSession& session,
                     TimePoint explained_until) {
  if (session.writes_in_doubt.empty()) return false;
  const Call& oldest = session.writes_in_doubt.front();
  // A shard without spare capacity drops overdue attempts, and still serves new writes.
  if (oldest.binding.is_overdue && oldest.binding.first_sent_at < explained_until) return false;
  if (oldest.binding.timeout_count > 1 && oldest.binding.sent_at >= explained_until) return true;
  return oldest.binding.timeout_count > 0 && oldest.binding.node != channel.replicas.GetLeader() &&
         oldest.progress.state == Call::State::kInFlight;
}

// A write that needs another shard can stay in doubt while its own shard is healthy. Returns true
// if that makes the shard retain many results of `session`.
bool IsBlocked(const WriteSession& session, TimePoint now) {
  constexpr uint64_t kMinRetainedResultCount = 256;
  if (session.writes_in_doubt.empty()) return false;
  const Call& oldest = session.writes_in_doubt.front();
  return MayNeedTransaction(oldest.request.operation) &&
         now - oldest.binding.first_sent_at > kWriteTimeoutSlack &&
         !oldest.binding.waits_for_space &&
         session.next_sequence - oldest.request.write_id.sequence > kMinRetainedResultCount &&
         session.retained_result_bytes >= kMinRetainedResultCount * kRetryRecordBytes;
}

// Returns true if a rename into another shard may make the shard retain kMinRetryQuotaBytes for
// `session`. That takes less time than IsBlocked needs, and a refused write cannot change sessions.
bool MayFillMinQuota(const WriteSession& session) {
  if (session.writes_in_doubt.empty()) return false;
  const uint64_t lowest_sequence = session.writes_in_doubt.front().request.write_id.sequence;
  return lowest_sequence <= session.last_cross_shard_sequence &&
         (session.next_sequence - lowest_sequence > kMaxRetainedResultCount ||
          session.retained_result_bytes >= kMinRetryQuotaBytes / 2);
}

// Returns true if the oldest write of `session` is a rename into a third shard that is late, or
// that several later writes have all overtaken. Ordinary concurrent renames rarely meet either
// condition.
bool AwaitsOtherDestination(const WriteSession& session, const Call& rename, TimePoint now) {
  if (session.writes_in_doubt.empty()) return false;
  const Call& oldest = session.writes_in_doubt.front();
  const uint64_t last_sequence_in_doubt = session.writes_in_doubt.back().request.write_id.sequence;
  return IsCrossShardRename(oldest) && !oldest.binding.waits_for_space &&
         oldest.progress.destination_shard != rename.progress.destination_shard &&
         (now - oldest.binding.first_sent_at > kWriteTimeoutSlack ||
          session.next_sequence - last_sequence_in_doubt > kMaxRetainedResultCount);
}

// Returns the same value for writes that are likely to wait for the same other shard.
uint32_t GetDependency(const Call& write) {
  if (write.request.operation == Operation::kRename) return write.progress.destination_shard;
  return MayNeedTransaction(write.request.operation) ? kUnknownShard : kNoShard;
}

// Each session takes space in the retry table, so writes use further ones only while the first is
// blocked, or may be.
uint8_t ChooseSessionIndex(const Call& write, TimePoint now) {
  constexpr size_t kMaxSessionCount = 64;
  constexpr size_t kMaxSessionsPerDependency = 4;
  auto& sessions = write.binding.channel->sessions;
  uint32_t dependency = GetDependency(write);
  if (!IsBlocked(sessions[0], now)) {
    if (IsCrossShardRename(write)) {
      if (!AwaitsOtherDestination(sessions[0], write, now)) return 0;
      // The table may be short of space, so all destinations share one session.
      dependency = kUnknownShard;
    } else if (!MayFillMinQuota(sessions[0])) {
      return 0;
    }
  }
  size_t blocked_count = 0;
  for (size_t index = 1; index < sessions.size(); ++index) {
    if (sessions[index].dependency != dependency) continue;
    if (!IsBlocked(sessions[index], now)) return index;
    ++blocked_count;
  }
  if (blocked_count == kMaxSessionsPerDependency || sessions.size() == kMaxSessionCount) return 0;
  sessions.emplace_back().dependency = dependency;
  return sessions.size() - 1;
}

void ReleaseSlot(Call& call, SendQueue& queue) {
  if (std::exchange(call.binding.holds_window_slot, false)) queue.GetWindow(call.binding).Release();
}

// The order is exact only among the first calls, so that a long backlog makes no insertion slow.
void InsertByDeadline(Call& call, CallQueue& calls) {
  constexpr size_t kMaxOrderedCallCount = 64;
  const auto is_older = [&](const Call& other) {
    return other.progress.started_at < call.progress.started_at;
  };
  if (calls.empty() || is_older(calls.back())) return calls.push_back(call);
  auto position = calls.begin();
  for (size_t index = 0; index < kMaxOrderedCallCount && is_older(*position); ++index) ++position;
  calls.insert(position, call);
}

// Work that has begun goes first. A write in doubt also makes its shard retain later results. In a
// general overload nearly all lookups have begun, so the one that expires first goes first.
// Dependent reads take turns, since they may wait for different shards.
void InsertOverdueCall(Call& call, CallQueue& calls) {
  const bool has_begun = call.binding.attempt_count > 0 || call.IsNextPage();
  const bool takes_turns = call.binding.is_dependent && IsRead(call.request.operation);
  if (!has_begun || takes_turns) return calls.push_back(call);
  if (call.GetRequestClass() == RequestClass::kLookup) return InsertByDeadline(call, calls);
  calls.push_front(call);
}

// The next overdue renames would wait for the same destination as a dependent one.
void MoveDependentRenames(SendQueue& queue) {
  if (queue.dependent_calls.empty()) return;
  const ShardId destination = queue.dependent_calls.front().progress.destination_shard;
  while (!queue.overdue_calls.empty()) {
    Call& call = queue.overdue_calls.front();
    if (!IsCrossShardRename(call) || call.progress.destination_shard != destination) return;
    call.queue_hook.unlink();
    InsertOverdueCall(call, queue.dependent_calls);
  }
}

// Without this, a lasting backlog would hide that the other shard has resumed.
void PromoteDependentCall(SendQueue& queue, TimePoint now) {
  constexpr Duration kProbeInterval = 500ms;
  if (queue.dependent_calls.empty() || queue.overdue_calls.empty() || queue.is_backlog_held ||
      now < queue.next_dependent_probe_at) {
    return;
  }
  queue.next_dependent_probe_at = now + kProbeInterval;
  Call& call = queue.dependent_calls.front();
  call.queue_hook.unlink();
  call.is_deferred = call.binding.needs_token = false;
  queue.retries.push_front(call);
}

void DeferCall(Call& call, SendQueue& queue) {
  RIDGEWAY_COVER("client.defers_overdue_call");
  call.queue_hook.unlink();
  queue.is_backlog_held &= call.is_deferred;  // The hold is not for calls after the outage.
  call.is_deferred = call.binding.needs_token = true;
  CallQueue& calls = call.binding.is_dependent ? queue.dependent_calls : queue.overdue_calls;
  if (calls.empty() && queue.overdue_calls.empty() && !queue.overdue_window.IsInUse() &&
      !call.IsNextPage()) {
    queue.overdue_window.Reset();
  }
  ReleaseSlot(call, queue);
  InsertOverdueCall(call, calls);
}

// A retry that needs no token, such as one that follows a hint, is not deferred.
void DeferOldCalls(SendQueue& queue, CallQueue& calls, TimePoint started_before) {
  while (!calls.empty() && calls.front().progress.started_at < started_before &&
         (&calls == &queue.unsent_calls || calls.front().binding.needs_token)) {
    DeferCall(calls.front(), queue);
  }
}

}  // namespace

FrameSender::FrameSender(CallScheduler& scheduler, ClientTransport& transport, RetryPolicy& policy,
                         const ClusterClock& clock, Duration call_timeout,
                         ClientStatistics& statistics)
    : loop_(scheduler.loop()),
      transport_(transport),
      scheduler_(scheduler),
      policy_(policy),
      clock_(clock),
      call_timeout_(call_timeout),
      statistics_(statistics),
      client_id_{loop_.GenerateRandom(), loop_.GenerateRandom()},
      // Late replies to a former client on the same address must not match.
      last_serial_(loop_.GenerateRandom() % (1 << 22)) {}

void FrameSender::EnqueueCall(Call& call) {
  const Call::Binding& binding = call.binding;
  SendQueue& queue = binding.channel->GetQueue(call.GetRequestClass());
  const bool is_retry = binding.attempt_count > 0;
  if (!is_retry) call.progress.session_index = 0;  // It may be that of another channel.
  if (is_retry && !queue.HasRetries()) queue.has_forced_retry = false;
  if ((is_retry ? binding.needs_token : call.is_deferred) && call.IsOverdue(loop_.Now())) {
    DeferCall(call, queue);
  } else {
    CallQueue& calls = is_retry ? queue.retries : queue.unsent_calls;
    const bool goes_first = is_retry ? !binding.needs_token : call.IsNextPage();
    calls.insert(goes_first ? calls.begin() : calls.end(), call);
  }
  call.progress.state = Call::State::kQueued;
  scheduler_.timer().ScheduleCall(call, call.progress.started_at + call_timeout_);
  RequestFlush(*binding.channel, call.GetRequestClass());
}

// All clients return from an outage together, so a backlog at first only shares the frames of new
// calls. Its calls may age by a random part of their remaining timeout, which leaves at least a
// third for retries. A client that was blocked on its calls sends them at once.
void FrameSender::Resume(Duration arrival_period) {
  is_paused_ = false;
  const TimePoint now = resumed_at_ = loop_.Now();
  VisitBlockedQueues([&](SendQueue& queue) {
    RequestFlush(queue);
    // Later calls may have started after the network returned.
    DeferOldCalls(queue, queue.unsent_calls, now - kMaxOutageProbeInterval);
    if (queue.overdue_calls.empty()) return;
    queue.is_backlog_held = true;
    const Duration age = now - FindEarliestStart(queue.overdue_calls);
    const Duration max_delay =
        std::max(std::min(arrival_period, (call_timeout_ - age) * 2 / 3), 0ns);
    ReleaseBacklogAtAge(queue, age + max_delay / 2 + loop_.GenerateDuration(max_delay / 2));
  });
}

// The oldest calls get one attempt at the normal priority. The timers already pace those, and a
// busy shard may have no spare capacity before their deadlines.
void FrameSender::ReleaseBacklogAtAge(SendQueue& queue, Duration max_age) {
  CallQueue& calls = queue.overdue_calls;
  if (queue.is_backlog_held && !calls.empty()) {
    const Duration delay = FindEarliestStart(calls) + max_age - loop_.Now();
    if (delay > Duration::zero()) {
      loop_.StartTimer(
          delay, guard_.Wrap([this, &queue, max_age] { ReleaseBacklogAtAge(queue, max_age); }));
      return;
    }
  }
  size_t promoted_count = 0;
  for (auto next = calls.begin();
       next != calls.end() && promoted_count < kMaxSmallFrameCallCount;) {
    Call& call = *next++;
    if (call.progress.started_at >= resumed_at_) continue;
    call.queue_hook.unlink();
    call.is_deferred = call.binding.needs_token = false;
    queue.retries.push_front(call);
    ++promoted_count;
  }
  queue.is_backlog_held = false;
  queue.overdue_window.Open();
  RequestFlush(queue);
}

void FrameSender::RequestFlush(SendQueue& queue) {
  if (queue.IsEmpty()) return;
  const Call& call = queue.HasRetries() ? queue.GetNextRetry() : queue.unsent_calls.front();
  RequestFlush(*call.binding.channel, call.GetRequestClass());
}

void FrameSender::RequestFlush(ShardChannel& channel, RequestClass request_class) {
  if (std::exchange(channel.GetQueue(request_class).is_flush_pending, true)) return;
  scheduler_.RequestFlush(*this, channel, request_class);
}

void FrameSender::ScheduleFlush(ShardChannel& channel, RequestClass request_class,
                                TimePoint flush_at) {
  SendQueue& queue = channel.GetQueue(request_class);
  if (queue.flush_at <= flush_at) return;
  queue.flush_at = flush_at;
  loop_.StartTimer(std::max(flush_at - loop_.Now(), Duration::zero()),
                   guard_.Wrap([this, &channel, &queue, request_class, flush_at] {
                     if (queue.flush_at != flush_at) return;
                     queue.flush_at = TimePoint::max();
                     RequestFlush(channel, request_class);
                   }));
}

void FrameSender::ApplySendInterval(const Call& call, const Address& node, const Reply& reply,
                                    TimePoint now) {
  SendQueue& queue = call.binding.channel->GetQueue(call.GetRequestClass());
  const Duration interval =
      policy_.AcceptSendInterval(call, node, reply.send_interval_us * 1us, now);
  queue.send_interval = interval == Duration::zero()
                            ? interval
                            : interval * 3 / 4 + loop_.GenerateDuration(interval / 2);
  queue.send_interval_expiry = now + reply.send_interval_lifetime_ms * 1ms;
  // The shard replies, so retries that wait for tokens must not block first attempts any longer.
  for (auto retry = queue.retries.rbegin();
       retry != queue.retries.rend() && retry->binding.holds_window_slot; ++retry) {
    ReleaseWindowSlot(*retry);
  }
  if (!queue.IsEmpty()) RequestFlush(*call.binding.channel, call.GetRequestClass());
}

void FrameSender::ReleaseWindowSlot(Call& call) {
  if (!call.binding.holds_window_slot) return;
  SendQueue& queue = call.binding.channel->GetQueue(call.GetRequestClass());
  ReleaseSlot(call, queue);
  if (!queue.IsEmpty()) RequestFlush(*call.binding.channel, call.GetRequestClass());
}

void FrameSender::DetachCall(Call& call) {
  ReleaseWindowSlot(call);
  ShardChannel* const channel = call.binding.channel;
  if (channel == nullptr || call.GetRequestClass() != RequestClass::kWrite) return;
  LeaderSearch& search = channel->leader_search;
  if (!search.IsActive() || (search.probe() != nullptr && search.probe() != &call)) return;
  if (channel->GetQueue(RequestClass::kWrite).IsEmpty()) return search.End();
  search.SetProbe(nullptr);
  RequestFlush(*channel, RequestClass::kWrite);
}

// A window that started closed would need seven round trips, each as long as a slow disk's sync.
void FrameSender::ResumeWrites(ShardChannel& channel) {
  channel.leader_search.End();
  SendQueue& queue = channel.GetQueue(RequestClass::kWrite);
  DeferOldCalls(queue, queue.unsent_calls, loop_.Now() - Call::kOverdueAge - queue.send_interval);
  queue.overdue_window.Open(SendQueue::kMinWindowSize);
  RequestFlush(queue);
}

void FrameSender::RemoveUnblockedQueues() {
  blocked_queues_.remove_if([](const SendQueue& queue) { return queue.IsEmpty(); });
}

void FrameSender::VisitBlockedQueues(absl::FunctionRef<void(SendQueue&)> visit) {
  RemoveUnblockedQueues();
  for (SendQueue& queue : blocked_queues_) visit(queue);
}

void FrameSender::FlushQueue(ShardChannel& channel, RequestClass request_class) {
  SendQueue& queue = channel.GetQueue(request_class);
  queue.is_flush_pending = false;
  if (queue.IsEmpty()) return;
  if (!is_paused_) SendCalls(channel, request_class);
  if (!queue.IsEmpty() && !queue.blocked_hook.is_linked()) blocked_queues_.push_back(queue);
}

void FrameSender::SendCalls(ShardChannel& channel, RequestClass request_class) {
  SendQueue& queue = channel.GetQueue(request_class);
  const TimePoint now = loop_.Now();
  const TimePoint send_at =
      std::min(queue.sent_at + queue.send_interval, queue.send_interval_expiry);
  // A call that follows a hint has already waited for its interval.
  const bool follows_hint = !queue.retries.empty() && !queue.retries.front().binding.needs_token;
  if (now < send_at && !follows_hint) {
    RIDGEWAY_COVER("client.waits_for_send_interval");
    return ScheduleFlush(channel, request_class, send_at);
  }
  Flush flush{channel, request_class, queue, now};
  if (request_class == RequestClass::kWrite && channel.leader_search.IsActive()) {
    SendProbe(flush);
  } else {
    // The wait for a send interval or for the last probe of an outage makes no call overdue.
    const TimePoint started_before = now - Call::kOverdueAge - queue.send_interval;
    if (resumed_at_ < started_before) DeferOldCalls(queue, queue.unsent_calls, started_before);
    SendFirstAttempts(flush);
    DeferOldCalls(queue, queue.retries, now - Call::kOverdueAge);
    SendRetries(flush);
  }
  SendFrame(channel, flush.frame, scheduler_.frame_buffer().size());
}

// The newest write has the most time left, so it puts the fewest others in doubt. A probe is never
// overdue: a leader without spare capacity would drop it, and all other writes would wait.
void FrameSender::SendProbe(Flush& flush) {
  LeaderSearch& search = flush.channel.leader_search;
  if (search.probe() == nullptr) search.SetProbe(&flush.queue.GetNewestCall());
  Call& probe = *search.probe();
  if (probe.progress.state != Call::State::kQueued) return;
  probe.is_deferred = false;
  const Address node = policy_.ChooseRetryNode(probe, loop_.GenerateRandom(), flush.now);
  AddAttempt(flush, probe, {node, Delivery::kDatagram});
}

void FrameSender::SendFirstAttempts(Flush& flush) {
  CallQueue& calls = flush.queue.unsent_calls;
  if (calls.empty() || flush.queue.window.IsFull()) return;
  if (flush.request_class == RequestClass::kWrite &&
      std::ranges::any_of(flush.channel.sessions, [&](const WriteSession& session) {
        return AwaitsLateReply(flush.channel, session,
                               std::max(resumed_at_, flush.queue.send_interval_expiry));
      }))
    return;
  const bool is_write = flush.request_class == RequestClass::kWrite;
  const size_t weight =
      is_write && !flush.queue.bulk_rate.IsSuspended(flush.now) ? kLookupsPerWrite : 1;
  const bool is_bulk_work = HasAtLeast(calls, kMinStreamCallCount / weight);
  // A datagram would overtake the writes in the stream, and a shard stores results in their order.
  const bool follows_writes = is_write && flush.queue.window.IsInUse();
  const bool is_sustained =
      (is_bulk_work || follows_writes) && flush.queue.bulk_rate.IsSustained(flush.now);
  auto [node, probed_node] = policy_.ChooseTarget(calls.front(), is_bulk_work, flush.now);
  while (!calls.empty() && !flush.queue.window.IsFull()) {
    Call& call = calls.front();
    if (is_bulk_work) flush.queue.bulk_rate.AddCalls(weight, flush.now);
    const bool uses_stream =
        is_sustained || (call.prefers_stream && flush.channel.replicas.GetMask(node) != 0);
    call.binding.cost =
        AddAttempt(flush, call, {node, uses_stream ? Delivery::kStream : Delivery::kDatagram});
    if (probed_node) {
      std::string probe;
      AppendRequest(call.request, probe);
      ++statistics_.attempt_count;
      SendRequests(flush.channel, {*probed_node, Delivery::kDatagram}, probe);
      probed_node.reset();
    }
  }
}

// A write costs its shard much more than its share of a frame, so it needs a send interval as its
// limit. A frame of overdue ones would wait for spare capacity, which an overloaded shard lacks. So
// they share the frame too, unless they are so many that they would prolong the overload.
bool FrameSender::Flush::IsFreeRetry(const Call& call) const {
  const bool is_lookup = request_class == RequestClass::kLookup;
  if (queue.IsOverloaded(now)) {
    return call_count < kMaxSmallFrameCallCount &&
           (is_lookup || !call.is_deferred ||
            !HasAtLeast(queue.overdue_calls, 2 * kMaxSmallFrameCallCount));
  }
  const bool was_refused = call.binding.attempt_count > 0 && call.binding.timeout_count == 0;
  return is_lookup && !was_refused &&
         (queue.is_backlog_held ? call_count <= kBacklogCallsPerFrame
                                : call_count < kMaxSmallFrameCallCount);
}

// Retries use datagrams, in case the node has no room for another connection.
void FrameSender::SendRetries(Flush& flush) {
  SendQueue& queue = flush.queue;
  if (!queue.HasRetries()) return;
  PromoteDependentCall(queue, flush.now);
  bool is_forced = std::exchange(queue.has_forced_retry, false);
  // A frame is filled even beyond the balance. Otherwise each refund would send a frame of one
  // call.
  bool fills_frame = false;
  bool has_tokens = false;
  bool has_window = false;
  const uint64_t random = loop_.GenerateRandom();
  const std::optional<Address> shared_node =
      scheduler_.frame_buffer().empty() ? std::nullopt : std::optional(flush.frame.node);
  while (queue.HasRetries()) {
    MoveDependentRenames(queue);
    Call& call = queue.GetNextRetry();
    Call::Binding& binding = call.binding;
    // Any replica can answer a lookup. One that asked for another node would need a frame of its
    // own, and until it got tokens for that, it would block all retries behind it.
    const bool accepts_any_node =
        flush.request_class == RequestClass::kLookup && binding.needs_token;
    Address node;
    if (accepts_any_node && fills_frame && call.is_deferred) {
      node = flush.frame.node;
    } else if (shared_node && (binding.target == Call::Target::kPreferred ||
                               (accepts_any_node && flush.IsFreeRetry(call)))) {
      node = *shared_node;
    } else {
      node = policy_.ChooseRetryNode(call, random, flush.now);
    }
    const bool fits_frame =
        fills_frame && node == flush.frame.node &&
        scheduler_.frame_buffer().size() + call.path.size() + kRequestOverheadBytes <=
            kMaxDatagramBatchBytes;
    if (!binding.needs_token || (node == shared_node && flush.IsFreeRetry(call))) {
      AddAttempt(flush, call, {node, Delivery::kDatagram});
      continue;
    }
    if (!fits_frame) {
      const bool is_overdue = queue.retries.empty();
      if (is_overdue && queue.is_backlog_held) return;
      has_window = is_overdue && !queue.overdue_window.IsFull();
      // Tokens only test whether a closed window can open.
      if (is_overdue && !has_window && queue.overdue_window.IsInUse()) return;
      has_tokens = !has_window && policy_.HasRetryTokens(node, is_overdue, flush.now);
      if (!has_window && !has_tokens && !std::exchange(is_forced, false) &&
          !(is_overdue && TryUseBacklogCredit(flush, node))) {
        break;
      }
      // A frame has the priority of its first request. Only lookups add little to it.
      if (is_overdue && flush.request_class != RequestClass::kLookup) {
        SendFrame(flush.channel, flush.frame, scheduler_.frame_buffer().size());
      }
      // One call is enough to test a shard that refuses work.
      fills_frame = flush.request_class != RequestClass::kScan && (has_window || has_tokens);
    }
    const bool uses_stream = binding.attempt_count == 0 && call.prefers_stream &&
                             flush.channel.replicas.GetMask(node) != 0;
    const float cost =
        AddAttempt(flush, call, {node, uses_stream ? Delivery::kStream : Delivery::kDatagram});
    if (fits_frame && cost == RetryBudget::kFrameCost) fills_frame = false;
    if (has_tokens) policy_.budget().Withdraw(cost);
    // An answer to a forced retry earns the refund too, which restarts an empty budget.
    binding.cost = cost;
    binding.earns_refund = !has_window;
  }
  if (!queue.HasRetries()) return;
  RIDGEWAY_COVER("client.retry_budget_exhausted");
  if (!queue.token_wait_hook.is_linked()) token_waiters_.push_back(queue);
  ScheduleForcedRetry(flush.now - queue.GetNextRetry().progress.started_at);
}

void FrameSender::OnOverdueCallAnswered() {
  if (std::exchange(has_backlog_credit_, true)) return;
  for (SendQueue& queue : token_waiters_) RequestFlush(queue);
}

bool FrameSender::TryUseBacklogCredit(const Flush& flush, const Address& node) {
  return !flush.queue.IsOverloaded(flush.now) && !policy_.breakers().IsSuspected(node, flush.now) &&
         std::exchange(has_backlog_credit_, false);
}

SendQueue* FrameSender::FlushNextTokenWaiter() {
  while (!token_waiters_.empty()) {
    SendQueue& queue = token_waiters_.front();
    token_waiters_.pop_front();
    if (!queue.HasRetries()) continue;
    RequestFlush(queue);
    return &queue;
  }
  return nullptr;
}

void FrameSender::ScheduleForcedRetry(Duration failure_duration) {
  if (std::exchange(is_forced_retry_scheduled_, true)) return;
  const Duration interval = std::max(kMinForcedRetryInterval, GetBackoffLimit(failure_duration));
  loop_.StartTimer(interval / 2 + loop_.GenerateDuration(interval), guard_.Wrap([this] {
    is_forced_retry_scheduled_ = false;
    SendQueue* const queue = FlushNextTokenWaiter();
    if (queue == nullptr) return;
    queue->has_forced_retry = true;
    ScheduleForcedRetry(loop_.Now() - queue->GetNextRetry().progress.started_at);
  }));
}

float FrameSender::AddAttempt(Flush& flush, Call& call, const Frame& frame) {
  RIDGEWAY_CHECK(flush.request_class != RequestClass::kWrite ||
                 !flush.channel.leader_search.Blocks(call));
  call.queue_hook.unlink();
  Call::Binding& binding = call.binding;
  ReleaseSlot(call, flush.queue);
  binding.is_overdue = call.is_deferred;
  ++flush.call_count;
  binding.holds_window_slot = true;
  flush.queue.GetWindow(binding).Acquire();
  flush.queue.sent_at = flush.now;
  const std::string& buffer = scheduler_.frame_buffer();
  const size_t previous_bytes = buffer.size();
  AppendAttempt(call, frame, flush.now);
  const size_t max_bytes =
      frame.delivery == Delivery::kStream ? kMaxStreamBatchBytes : kMaxDatagramBatchBytes;
  const bool starts_frame = previous_bytes == 0 || frame.node != flush.frame.node ||
                            frame.delivery != flush.frame.delivery || buffer.size() > max_bytes;
  if (starts_frame) {
    SendFrame(flush.channel, flush.frame, previous_bytes);
    flush.frame = frame;
  }
  return starts_frame || flush.request_class == RequestClass::kScan ? RetryBudget::kFrameCost
                                                                    : RetryBudget::kSharedFrameCost;
}

void FrameSender::AppendAttempt(Call& call, const Frame& frame, TimePoint now) {
  const TimePoint deadline = call.progress.started_at + call_timeout_;
  Call::Binding& binding = call.binding;
  if (binding.attempt_count++ == 0) {
    binding.serial = last_serial_ = CallPool::GetNextSerial(last_serial_);
    binding.first_sent_at = now;
    if (call.GetRequestClass() == RequestClass::kWrite) BindWrite(call, now);
  }
  binding.node = frame.node;
  binding.uses_stream = frame.delivery == Delivery::kStream;
  binding.sent_at = now;

  Request& request = call.request;
  const RouteChoice& choice = call.progress.route;
  request.request_id = CallPool::GetRequestId(call);
  request.timeout_ms = std::clamp<int64_t>((deadline - now) / 1ms + 1, 1, UINT32_MAX);
  request.route = {choice.route.directory_id, choice.hash, choice.route.version};
  if (IsRead(request.operation)) {
    request.allows_relay = binding.channel->replicas.GetMask(frame.node) == 0 &&
                           binding.target != Call::Target::kRelay;
    request.hot_shard_digest = policy_.hot_shards().digest();
  } else {
    request.allows_relay = binding.channel->ForwardsWrites(now);
  }
  if (call.IsInDoubt()) {
    request.write_id.lowest_sequence =
        binding.channel->GetSession(call).writes_in_doubt.front().request.write_id.sequence;
  }
  const Operation operation = request.operation;
  if (binding.checks_space) request.operation = Operation::kCheckSpace;
  AppendRequest(request, scheduler_.frame_buffer());
  request.operation = operation;

  ++statistics_.attempt_count;
  call.progress.state = Call::State::kInFlight;
  scheduler_.GetInFlightCalls(*call.owner, frame.node).push_back(call);
  scheduler_.timer().ScheduleCall(
      call, std::min(deadline, now + policy_.GenerateAttemptTimeout(call, frame.delivery, now)));
}

void FrameSender::BindWrite(Call& call, TimePoint now) {
  ShardChannel& channel = *call.binding.channel;
  const Operation operation = call.request.operation;
  call.binding.checks_space = channel.is_out_of_space &&
                              (operation == Operation::kCreate || operation == Operation::kMkdir) &&
                              !std::exchange(call.progress.has_checked_space, true);
  if (call.binding.checks_space) return;
  call.progress.session_index = ChooseSessionIndex(call, now);
  WriteSession& session = channel.GetSession(call);
  if (session.writes_in_doubt.empty()) session.retained_result_bytes = 0;
  AssignSequence(call, now);
}

// If the frame is lost, the client's next write or the shard's watermark frees the results.
void FrameSender::ReleaseResultsIfIdle(ShardChannel& channel, const Call& ended_write) {
  WriteSession& session = channel.GetSession(ended_write);
  if (session.retained_result_bytes <= kMinRetryQuotaBytes ||
      !channel.GetQueue(RequestClass::kWrite).IsEmpty()) {
    return;
  }
  session.retained_result_bytes = 0;
  std::string& buffer = scheduler_.frame_buffer();
  AppendRequest(
      {.operation = Operation::kReleaseResults,
       .path = ended_write.path,
       .write_id = {GetClientId(ended_write), session.next_sequence, session.next_sequence}},
      buffer);
  SendFrame(channel, {channel.replicas.GetLeader(), Delivery::kDatagram}, buffer.size());
}

void FrameSender::AssignSequence(Call& call, TimePoint now) {
  WriteId& id = call.request.write_id;
  WriteSession& session = call.binding.channel->GetSession(call);
  id.client = GetClientId(call);
  id.obeys_fences = call.progress.redirect_count == 0;
  id.sequence = session.next_sequence++;
  if (IsCrossShardRename(call)) session.last_cross_shard_sequence = id.sequence;
  const int64_t time_us = clock_.GetTimeUs(now);
  if (std::abs(time_us - id.issued_at_us) > kMaxInheritedAgeUs) id.issued_at_us = time_us;
  session.writes_in_doubt.push_back(call);
}

void FrameSender::SendFrame(const ShardChannel& channel, const Frame& frame, size_t byte_count) {
  if (byte_count == 0) return;
  std::string& buffer = scheduler_.frame_buffer();
  SendRequests(channel, frame, std::string_view(buffer).substr(0, byte_count));
  buffer.erase(0, byte_count);
}

void FrameSender::SendRequests(const ShardChannel& channel, const Frame& frame,
                               std::string_view requests) {
  std::string& buffer = scheduler_.prefixed_frame_buffer();
  AppendFramePrefix(channel.required_entry, buffer);
  buffer.append(requests);
  transport_.Send(frame.node, channel.shard, buffer, frame.delivery);
  buffer.clear();
}

}  // namespace ridgeway
