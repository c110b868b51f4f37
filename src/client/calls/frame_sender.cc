#include "client/calls/frame_sender.h"

namespace ridgeway {
namespace {

using Delivery = ClientTransport::Delivery;

// This many calls at once are bulk work, for which TCP costs less than datagrams. Independent
// requests never reach the threshold, so they open no connection.
constexpr size_t kMinStreamCallCount = 96;
constexpr size_t kMaxStreamBatchBytes = 16 << 10;

// In the order of Lane. A request that a killed leader took with it waits this long.
constexpr std::array<Duration, kRequestClassCount> kTimeoutSlack = {15ms, 30ms, 50ms};
constexpr Duration kUnmeasuredTimeout = 100ms;
// In a large cluster a client may use a shard once in minutes. One slow reply would otherwise set
// the timeout for all that time.
constexpr Duration kRoundTripLifetime = 3s;
// TCP loses nothing and reports a killed node itself, but may need a handshake first.
constexpr Duration kStreamTimeoutSlack = 250ms;

// A call that shares a frame costs a node about a fifth of one that has its own. So a backlog
// drains at twice the rate at which it arrived, for 40% more load.
constexpr size_t kBacklogCallsPerNewCall = 2;

// All clients return from an outage together, and the queues that they cause are not losses.
constexpr Duration kRecoveryDuration = 2s;
constexpr Duration kRecoveryTimeout = 500ms;

// How long a refused write keeps its issue time, which is its priority in lock conflicts.
constexpr int64_t kMaxInheritedAgeUs = 5'000'000;

bool IsBulkWork(const ShardChannel::RequestClassState& state) {
  size_t call_count = 0;
  for (const Call& call : state.queue) {
    if (call.binding.attempt_count > 0) return false;
    if (++call_count == kMinStreamCallCount) return true;
  }
  return false;
}

}  // namespace

FrameSender::FrameSender(CallScheduler& scheduler, ClientTransport& transport,
                         const ClusterClock& clock, Duration call_timeout,
                         ClientStatistics& statistics)
    : loop_(scheduler.loop()),
      transport_(transport),
      scheduler_(scheduler),
      clock_(clock),
      call_timeout_(call_timeout),
      statistics_(statistics),
      client_id_{loop_.GenerateRandom(), loop_.GenerateRandom()},
      // Late replies to a former client on the same address must not match.
      last_serial_(loop_.GenerateRandom() % (1 << 22)) {}

void FrameSender::EnqueueCall(Call& call) {
  ShardChannel::RequestClassState& state =
      call.binding.channel->GetClassState(call.GetRequestClass());
  (call.binding.needs_token ? state.retry_queue : state.queue).push_back(call);
  call.progress.state = Call::State::kQueued;
  TimePoint wake_at = call.progress.started_at + call_timeout_;
  if (call.binding.needs_token) {
    wake_at = std::min(wake_at, loop_.Now() + RetryBudget::kRefillInterval);
  }
  scheduler_.timer().ScheduleCall(call, wake_at);
  RequestFlush(*call.binding.channel, call.GetRequestClass());
}

void FrameSender::EnqueueBacklog(ShardChannel::RequestClassState& state) {
  for (size_t count = 0; count < kBacklogCallsPerNewCall && !state.backlog.empty(); ++count) {
    Call& call = state.backlog.front();
    state.backlog.pop_front();
    EnqueueCall(call);
  }
}

void FrameSender::Resume() {
  is_paused_ = false;
  recovery_end_ = loop_.Now() + kRecoveryDuration;
}

void FrameSender::RequestFlush(ShardChannel& channel, RequestClass request_class) {
  if (std::exchange(channel.GetClassState(request_class).is_flush_pending, true)) return;
  scheduler_.RequestFlush(*this, channel, request_class);
}

void FrameSender::FlushClass(ShardChannel& channel, RequestClass request_class) {
  ShardChannel::RequestClassState& state = channel.GetClassState(request_class);
  state.is_flush_pending = false;
  if (is_paused_ || !state.HasQueuedCalls() || state.window.GetFreeCount() == 0) return;
  if (state.pacer.IsActive() && !AcquireSendSlot(channel, request_class)) return;
  const bool is_bulk_work = IsBulkWork(state);
  const Address& replica =
      channel.replicas.ChooseReplica(request_class != RequestClass::kWrite, loop_);
  const Address* follower = nullptr;
  const auto choose_node = [&](Call::Target target) -> const Address& {
    if (target == Call::Target::kPreferred) return replica;
    if (target == Call::Target::kLeader) return channel.replicas.GetLeader();
    if (follower == nullptr) follower = &channel.replicas.ChooseFollower(loop_);
    return *follower;
  };
  const TimePoint now = loop_.Now();
  const std::string& buffer = scheduler_.frame_buffer();
  Frame frame;
  while (Call* const call = DequeueCall(channel, state)) {
    // Retries use datagrams, in case the node has no room for another connection.
    const bool uses_stream =
        (is_bulk_work || call->prefers_stream) && call->binding.attempt_count == 0;
    const Frame next_frame{choose_node(call->binding.target),
                           uses_stream ? Delivery::kStream : Delivery::kDatagram};
    const size_t previous_bytes = buffer.size();
    AppendAttempt(*call, next_frame, now);
    if (next_frame.node != frame.node || next_frame.delivery != frame.delivery ||
        buffer.size() > (uses_stream ? kMaxStreamBatchBytes : kMaxDatagramFrameBytes)) {
      SendFrame(channel.shard, frame, previous_bytes);
    }
    frame = next_frame;
  }
  SendFrame(channel.shard, frame, buffer.size());
}

// Returns false, and flushes the channel again later, if the pacer's interval has not passed.
bool FrameSender::AcquireSendSlot(ShardChannel& channel, RequestClass request_class) {
  ShardChannel::RequestClassState& state = channel.GetClassState(request_class);
  const TimePoint now = loop_.Now();
  Pacer& pacer = state.pacer;
  if (now >= pacer.GetNextSendTime()) {
    pacer.OnSend(now + pacer.GetInterval() / 2 + loop_.GenerateDuration(pacer.GetInterval()));
    return true;
  }
  if (std::exchange(state.has_pacing_timer, true)) return false;
  loop_.StartTimer(pacer.GetNextSendTime() - now, guard_.Wrap([this, &channel, request_class] {
    channel.GetClassState(request_class).has_pacing_timer = false;
    RequestFlush(channel, request_class);
  }));
  return false;
}

Call* FrameSender::DequeueCall(ShardChannel& channel, ShardChannel::RequestClassState& state) {
  if (state.window.GetFreeCount() == 0) return nullptr;
  const bool sends_retry =
      !state.retry_queue.empty() && channel.retry_budget.TryAcquire(loop_.Now());
  CallQueue& queue = sends_retry ? state.retry_queue : state.queue;
  if (queue.empty()) return nullptr;
  // In a long overload the oldest call is always about to expire, so its answer would be wasted.
  Call& call = state.pacer.IsActive() ? queue.back() : queue.front();
  call.queue_hook.unlink();
  call.binding.holds_token |= sends_retry;
  state.window.Acquire();
  return &call;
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
  binding.target = Call::Target::kPreferred;

  Request& request = call.request;
  const RouteChoice& choice = call.progress.route;
  request.request_id = CallPool::GetRequestId(call);
  request.timeout_ms = std::clamp<int64_t>((deadline - now) / 1ms + 1, 1, UINT32_MAX);
  request.route = {choice.route.directory_id, choice.hash, choice.route.version};
  if (call.IsInDoubt()) {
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
      call, std::min(deadline, now + GetAttemptTimeout(call, frame.delivery, now)));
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
      channel.GetClassState(RequestClass::kWrite).HasQueuedCalls()) {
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

void FrameSender::AddRoundTrip(const Call& call, Duration round_trip) {
  ShardChannel::RequestClassState& state =
      call.binding.channel->GetClassState(call.GetRequestClass());
  const TimePoint now = loop_.Now();
  if (now >= state.round_trip_expiry) state.round_trip = {};
  state.round_trip_expiry = now + kRoundTripLifetime;
  state.round_trip.AddSample(round_trip);
  initial_round_trips_[static_cast<size_t>(call.GetRequestClass())].AddSample(round_trip);
}

// The slack of a write or a page covers what it takes beyond a lookup.
const RoundTripEstimator& FrameSender::GetInitialEstimator(RequestClass request_class) const {
  const RoundTripEstimator& estimator = initial_round_trips_[static_cast<size_t>(request_class)];
  return estimator.HasSample() ? estimator
                               : initial_round_trips_[static_cast<size_t>(RequestClass::kLookup)];
}

Duration FrameSender::GetAttemptTimeout(const Call& call, Delivery delivery, TimePoint now) const {
  const auto class_index = static_cast<size_t>(call.GetRequestClass());
  const Duration slack =
      delivery == Delivery::kStream ? kStreamTimeoutSlack : kTimeoutSlack[class_index];
  const ShardChannel::RequestClassState& state = call.binding.channel->class_states[class_index];
  const RoundTripEstimator& estimator = now < state.round_trip_expiry
                                            ? state.round_trip
                                            : GetInitialEstimator(call.GetRequestClass());
  return std::max(
      {estimator.HasSample() ? estimator.GetTimeout(slack) : std::max(slack, kUnmeasuredTimeout),
       call.binding.channel->timeout_backoff.GetMinTimeout(now),
       now < recovery_end_ ? kRecoveryTimeout : Duration::zero()});
}

}  // namespace ridgeway
