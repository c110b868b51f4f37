#include "client/calls/frame_sender.h"

#include "base/coverage.h"
#include "client/flow/backoff.h"

namespace ridgeway {
namespace {

using Delivery = ClientTransport::Delivery;

// This many calls at once are bulk work, which uses TCP while it is sustained. Independent
// requests never reach the threshold, so they open no connection.
constexpr size_t kMinStreamCallCount = 96;
constexpr size_t kMaxStreamBatchBytes = 16 << 10;

// The minimum rate of retries, for all queues of a client together, is one frame in this interval.
constexpr Duration kMinForcedRetryInterval = 125ms;

// Exceeds the encoded size of a typical request without its path.
constexpr size_t kRequestOverheadBytes = 64;

// A call that shares a frame costs a node about a fifth of one that has its own. So a backlog
// drains at twice the rate at which it arrived, for 40% more load.
constexpr size_t kBacklogCallsPerNewCall = 2;

// How long a refused write keeps its issue time, which is its priority in lock conflicts.
constexpr int64_t kMaxInheritedAgeUs = 5'000'000;

// Unlike CallQueue::size, this does not visit a long queue.
bool HasAtLeast(const CallQueue& calls, size_t min_count) {
  auto call = calls.begin();
  for (; min_count > 0 && call != calls.end(); ++call) --min_count;
  return min_count == 0;
}

// A shard that is late with a write may have lost the partition, or its leader. Writes that are not
// sent until it replies can still follow a new route, and otherwise share one frame.
bool AwaitsLateReply(const ShardChannel& channel) {
  if (channel.writes_in_doubt.empty()) return false;
  const Call& oldest = channel.writes_in_doubt.front();
  return oldest.binding.timeout_count > 0 && oldest.binding.node != channel.replicas.GetLeader() &&
         oldest.progress.state == Call::State::kInFlight;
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

bool FrameSender::IsOverdue(const Call& call, TimePoint now) const {
  return call.continues_overdue_work ||
         now - call.progress.started_at > call.GetOverdueAge(call_timeout_);
}

// In a long overload the oldest call is always about to expire, and every later one would wait as
// long. So overdue calls wait behind the retries, and need tokens as those do.
void FrameSender::DeferOverdueCalls(const Flush& flush) {
  SendQueue& queue = flush.queue;
  if (flush.request_class == RequestClass::kWrite && !queue.IsOverloaded(flush.now)) return;
  for (CallQueue* const calls : {&queue.retries, &queue.unsent_calls}) {
    while (!calls->empty() && IsOverdue(calls->front(), flush.now)) {
      Call& call = calls->front();
      if (call.binding.attempt_count > 0 && !call.binding.needs_token) break;
      if (call.progress.was_offline && !queue.IsOverloaded(flush.now)) break;
      RIDGEWAY_COVER("client.defers_overdue_call");
      calls->pop_front();
      call.binding.needs_token = true;
      if (std::exchange(call.binding.holds_window_slot, false)) queue.window.Release();
      queue.overdue_calls.push_back(call);
    }
  }
}

void FrameSender::EnqueueCall(Call& call) {
  const Call::Binding& binding = call.binding;
  SendQueue& queue = binding.channel->GetQueue(call.GetRequestClass());
  const bool is_retry = binding.attempt_count > 0;
  CallQueue& calls = is_retry ? queue.retries : queue.unsent_calls;
  const bool goes_first = is_retry ? !binding.needs_token : call.IsNextPage();
  if (is_retry && !queue.HasRetries()) queue.has_forced_retry = false;
  calls.insert(goes_first ? calls.begin() : calls.end(), call);
  call.progress.state = Call::State::kQueued;
  scheduler_.timer().ScheduleCall(call, call.progress.started_at + call_timeout_);
  RequestFlush(*binding.channel, call.GetRequestClass());
}

void FrameSender::EnqueueBacklog(SendQueue& queue) {
  for (size_t count = 0; count < kBacklogCallsPerNewCall && !queue.backlog.empty(); ++count) {
    Call& call = queue.backlog.front();
    queue.backlog.pop_front();
    EnqueueCall(call);
  }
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
  if (!std::exchange(call.binding.holds_window_slot, false)) return;
  SendQueue& queue = call.binding.channel->GetQueue(call.GetRequestClass());
  queue.window.Release();
  if (!queue.IsEmpty()) RequestFlush(*call.binding.channel, call.GetRequestClass());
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
  if (is_paused_ || queue.IsEmpty()) return;
  const TimePoint now = loop_.Now();
  const TimePoint send_at =
      std::min(queue.sent_at + queue.send_interval, queue.send_interval_expiry);
  // A call that follows a hint has already waited for its interval.
  const bool follows_hint = !queue.retries.empty() && !queue.retries.front().binding.needs_token;
  if (now < send_at && !follows_hint) {
    RIDGEWAY_COVER("client.waits_for_send_interval");
    ScheduleFlush(channel, request_class, send_at);
  } else if (!queue.window.IsFull() || queue.HasRetries()) {
    Flush flush{channel, request_class, queue, now};
    DeferOverdueCalls(flush);
    SendFirstAttempts(flush);
    SendRetries(flush);
    SendFrame(channel.shard, flush.frame, scheduler_.frame_buffer().size());
  }
  if (!queue.IsEmpty() && !queue.blocked_hook.is_linked()) {
    blocked_queues_.push_back(queue);
  }
}

void FrameSender::SendFirstAttempts(Flush& flush) {
  CallQueue& calls = flush.queue.unsent_calls;
  if (calls.empty() || flush.queue.window.IsFull()) return;
  if (flush.request_class == RequestClass::kWrite && AwaitsLateReply(flush.channel)) return;
  const bool is_bulk_work = HasAtLeast(calls, kMinStreamCallCount);
  const bool is_sustained = is_bulk_work && flush.queue.bulk_rate.IsSustained(flush.now);
  auto [node, probed_node] = policy_.ChooseTarget(calls.front(), is_bulk_work, flush.now);
  // The send interval and the window already limit this flush, so a retry that takes the place of a
  // first attempt needs no token. Otherwise each batch would wait for a few lost calls.
  CallQueue& retries = flush.queue.retries;
  while (flush.queue.IsOverloaded(flush.now) && !retries.empty() &&
         retries.front().binding.needs_token && !IsOverdue(retries.front(), flush.now) &&
         !flush.queue.window.IsFull()) {
    AddAttempt(flush, retries.front(),
               {node, is_sustained ? Delivery::kStream : Delivery::kDatagram});
  }
  while (!calls.empty() && !flush.queue.window.IsFull()) {
    Call& call = calls.front();
    if (is_bulk_work) flush.queue.bulk_rate.AddCall(flush.now);
    const bool uses_stream =
        is_sustained || (call.prefers_stream && flush.channel.replicas.GetMask(node) != 0);
    call.binding.cost =
        AddAttempt(flush, call, {node, uses_stream ? Delivery::kStream : Delivery::kDatagram});
    if (probed_node) {
      std::string probe;
      AppendRequest(call.request, probe);
      ++statistics_.attempt_count;
      transport_.Send(*probed_node, flush.channel.shard, probe, Delivery::kDatagram);
      probed_node.reset();
    }
  }
}

// Retries use datagrams, in case the node has no room for another connection.
void FrameSender::SendRetries(Flush& flush) {
  SendQueue& queue = flush.queue;
  if (!queue.HasRetries()) return;
  bool is_forced = std::exchange(queue.has_forced_retry, false);
  // A frame is filled even beyond the balance. Otherwise each refund would send a frame of one
  // call.
  bool fills_frame = false;
  bool has_tokens = false;
  const uint64_t random = loop_.GenerateRandom();
  const std::optional<Address> shared_node =
      scheduler_.frame_buffer().empty() ? std::nullopt : std::optional(flush.frame.node);
  while (queue.HasRetries()) {
    Call& call = queue.GetNextRetry();
    Call::Binding& binding = call.binding;
    const Address node = shared_node && binding.target == Call::Target::kPreferred
                             ? *shared_node
                             : policy_.ChooseRetryNode(call, random, flush.now);
    const bool fits_frame =
        fills_frame && node == flush.frame.node &&
        scheduler_.frame_buffer().size() + call.path.size() + kRequestOverheadBytes <=
            kMaxDatagramFrameBytes;
    if (!binding.needs_token) {
      AddAttempt(flush, call, {node, Delivery::kDatagram});
      continue;
    }
    if (!fits_frame) {
      has_tokens = policy_.HasRetryTokens(node, /*is_overdue=*/queue.retries.empty(), flush.now);
      if (!has_tokens && !std::exchange(is_forced, false)) break;
      // One call is enough to test a shard that refuses work.
      fills_frame =
          flush.request_class != RequestClass::kScan && (has_tokens || binding.timeout_count > 0);
    }
    const bool uses_stream = binding.attempt_count == 0 && call.prefers_stream &&
                             flush.channel.replicas.GetMask(node) != 0;
    const float cost =
        AddAttempt(flush, call, {node, uses_stream ? Delivery::kStream : Delivery::kDatagram});
    if (fits_frame && cost == RetryBudget::kFrameCost) fills_frame = false;
    if (has_tokens) policy_.budget().Withdraw(cost);
    // An answer to a forced retry earns the refund too, which restarts an empty budget.
    binding.cost = cost;
    binding.earns_refund = true;
  }
  if (!queue.HasRetries()) return;
  RIDGEWAY_COVER("client.retry_budget_exhausted");
  if (!queue.token_wait_hook.is_linked()) token_waiters_.push_back(queue);
  ScheduleForcedRetry(flush.now - queue.GetNextRetry().progress.started_at);
}

SendQueue* FrameSender::FlushNextTokenWaiter() {
  while (!token_waiters_.empty()) {
    SendQueue& queue = token_waiters_.front();
    token_waiters_.pop_front();
    if (!queue.HasRetries()) continue;
    const Call& call = queue.GetNextRetry();
    RequestFlush(*call.binding.channel, call.GetRequestClass());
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
  call.queue_hook.unlink();
  Call::Binding& binding = call.binding;
  binding.is_overdue = binding.needs_token && flush.request_class != RequestClass::kWrite &&
                       IsOverdue(call, flush.now);
  // The budget limits overdue reads, so they leave the window to newer ones.
  if (!binding.is_overdue && !std::exchange(binding.holds_window_slot, true)) {
    flush.queue.window.Acquire();
  }
  flush.queue.sent_at = flush.now;
  const std::string& buffer = scheduler_.frame_buffer();
  const size_t previous_bytes = buffer.size();
  AppendAttempt(call, frame, flush.now);
  const size_t max_bytes =
      frame.delivery == Delivery::kStream ? kMaxStreamBatchBytes : kMaxDatagramFrameBytes;
  const bool starts_frame = previous_bytes == 0 || frame.node != flush.frame.node ||
                            frame.delivery != flush.frame.delivery || buffer.size() > max_bytes;
  if (starts_frame) {
    SendFrame(flush.channel.shard, flush.frame, previous_bytes);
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
  binding.sent_at = now;

  Request& request = call.request;
  const RouteChoice& choice = call.progress.route;
  request.request_id = CallPool::GetRequestId(call);
  request.timeout_ms = std::clamp<int64_t>((deadline - now) / 1ms + 1, 1, UINT32_MAX);
  request.route = {choice.route.directory_id, choice.hash, choice.route.version};
  if (IsRead(request.operation)) {
    request.allows_relay = binding.channel->replicas.GetMask(frame.node) == 0;
    request.hot_shard_digest = policy_.hot_shards().digest();
  } else if (call.IsInDoubt()) {
    request.write_id.lowest_sequence =
        binding.channel->writes_in_doubt.front().request.write_id.sequence;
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
  if (channel.writes_in_doubt.empty()) channel.retained_result_bytes = 0;
  AssignSequence(call, now);
}

// If the frame is lost, the client's next write or the shard's watermark frees the results.
void FrameSender::ReleaseResultsIfIdle(ShardChannel& channel, std::string_view path) {
  if (channel.retained_result_bytes <= kMinRetryQuotaBytes ||
      !channel.GetQueue(RequestClass::kWrite).IsEmpty()) {
    return;
  }
  channel.retained_result_bytes = 0;
  std::string& buffer = scheduler_.frame_buffer();
  AppendRequest({.operation = Operation::kReleaseResults,
                 .path = path,
                 .write_id = {client_id_, channel.next_sequence, channel.next_sequence}},
                buffer);
  SendFrame(channel.shard, {channel.replicas.GetLeader(), Delivery::kDatagram}, buffer.size());
}

void FrameSender::AssignSequence(Call& call, TimePoint now) {
  WriteId& id = call.request.write_id;
  id.client = client_id_;
  id.obeys_fences = call.progress.redirect_count == 0;
  id.sequence = call.binding.channel->next_sequence++;
  const int64_t time_us = clock_.GetTimeUs(now);
  if (std::abs(time_us - id.issued_at_us) > kMaxInheritedAgeUs) id.issued_at_us = time_us;
  call.binding.channel->writes_in_doubt.push_back(call);
}

void FrameSender::SendFrame(ShardId shard, const Frame& frame, size_t byte_count) {
  if (byte_count == 0) return;
  std::string& buffer = scheduler_.frame_buffer();
  transport_.Send(frame.node, shard, std::string_view(buffer).substr(0, byte_count),
                  frame.delivery);
  buffer.erase(0, byte_count);
}

}  // namespace ridgeway
