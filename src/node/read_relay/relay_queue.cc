#include "node/read_relay/relay_queue.h"

#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway {
namespace {

constexpr Duration kBatchTimeout = 1s;
constexpr size_t kMaxFullQueueCount = 8;  // Bounds the sum over all queues of a node.
constexpr size_t kMaxSpareBatchCount = 4;
constexpr size_t kMaxDatagramsPerSlice = 16;

}  // namespace

RelayQueue::RelayQueue(Context& context, ShardId shard, BatchKind kind)
    : context_(context),
      shard_(shard),
      kind_(kind),
      next_batch_id_(context.loop.GenerateRandom() / 2),
      batch_timer_(context.loop),
      job_(context.loop.GetScheduler(), kind.is_scan ? WorkClass::kScan : WorkClass::kLookup, shard,
           [this] { return RunSlice(); }) {}

void RelayQueue::ChangeQueuedBytes(ptrdiff_t change) {
  queued_bytes_ += change;
  context_.queued_bytes += change;
}

bool RelayQueue::IsFull() const {
  return queued_bytes_ >= context_.max_bytes_per_queue ||
         context_.queued_bytes >= kMaxFullQueueCount * context_.max_bytes_per_queue;
}

void RelayQueue::AddRequest(const ClientOrigin& origin, Request& request) {
  if (IsBugInjected("relay_joins_batch_in_flight") && JoinBatchInFlight(origin, request)) return;
  if (open_batch_ == nullptr) OpenBatch();
  ReadBatch& reads = open_batch_->reads;
  const size_t previous_bytes = reads.GetBytes();
  reads.AddRequest(origin, request, kBatchTimeout);
  ChangeQueuedBytes(static_cast<ptrdiff_t>(reads.GetBytes() - previous_bytes));
  if (reads.IsFull()) SendBatch();
}

// Only for the injected bug.
bool RelayQueue::JoinBatchInFlight(const ClientOrigin& origin, Request& request) {
  for (auto& [id, batch] : sent_batches_) {
    if (batch->reads.IsFull()) continue;
    ReadBatch joined = batch->reads;
    Request copy = request;
    joined.AddRequest(origin, copy, kBatchTimeout);
    if (joined.GetRequestCount() != batch->reads.GetRequestCount()) continue;
    batch->reads = std::move(joined);
    ++batch->unanswered_count;
    ChangeQueuedBytes(sizeof(ReadBatch::Waiter));
    return true;
  }
  return false;
}

void RelayQueue::OpenBatch() {
  if (spare_batches_.empty()) spare_batches_.push_back(std::make_unique<Batch>());
  open_batch_ = std::move(spare_batches_.back());
  spare_batches_.pop_back();
  ChangeQueuedBytes(sizeof(Batch));

  const TimePoint now = context_.loop.Now();
  const TimePoint due_at =
      last_sent_at_ +
      GetBatchInterval(std::max(batch_latency_, now - unanswered_since_.value_or(now)));
  const auto mark_due = [this] {
    is_batch_due_ = true;
    job_.Wake();
  };
  due_at <= now ? mark_due() : batch_timer_.Start(due_at - now, mark_due);
}

void RelayQueue::SendBatch() {
  batch_timer_.Cancel();
  is_batch_due_ = false;
  const uint64_t batch_id = next_batch_id_++;
  Batch& batch = *(sent_batches_[batch_id] = std::move(open_batch_));
  batch.sent_at = last_sent_at_ = context_.loop.Now();
  batch.unanswered_count = batch.reads.waiters().size();
  if (!unanswered_since_) unanswered_since_ = batch.sent_at;
  if (batch.unanswered_count > batch.reads.GetRequestCount()) RIDGEWAY_COVER("relay.deduplicated");
  ++context_.metrics.batch_count;
  context_.metrics.batched_request_count += batch.reads.GetRequestCount();
  std::string frame;
  AppendFramePrefix(context_.cluster.GetRequiredEntry(shard_), frame);
  frame += batch.reads.frame();
  SendHotReadMessage(context_.messenger, ChooseReplica(), PeerPriority::kDatagram,
                     HotReadMessage::kBatch, {shard_, batch_id, kind_.Encode()}, frame);
}

// Replicas are chosen round-robin, but a slow or unresponsive one gets no more batches than the
// others have in flight.
NodeId RelayQueue::ChooseReplica() {
  const ClusterMap& map = context_.cluster.map();
  const pb::GroupRecord* group = map.FindGroup(shard_);
  if (std::exchange(map_version_, map.version()) != map.version() && group != nullptr) {
    const std::vector<Replica> previous = std::exchange(replicas_, {});
    for (const NodeId node : GetReplicaNodes(*group)) {
      const auto known = std::ranges::find(previous, node, &Replica::node);
      replicas_.push_back(known != previous.end() ? *known : Replica{node});
    }
  }
  if (replicas_.empty()) return kNoNode;
  std::rotate(replicas_.begin(), replicas_.begin() + 1, replicas_.end());
  Replica& replica = *std::ranges::min_element(replicas_, {}, &Replica::unanswered_batch_count);
  ++replica.unanswered_batch_count;
  return replica.node;
}

void RelayQueue::ReleaseBatch(BatchMap::iterator batch) {
  ReadBatch& reads = batch->second->reads;
  ChangeQueuedBytes(-static_cast<ptrdiff_t>(sizeof(Batch) + reads.GetBytes()));
  reads.Clear();
  if (spare_batches_.size() < kMaxSpareBatchCount)
    spare_batches_.push_back(std::move(batch->second));
  sent_batches_.erase(batch);
}

bool RelayQueue::Sweep() {
  const TimePoint cutoff = context_.loop.Now() - kBatchTimeout;
  while (!sent_batches_.empty() && sent_batches_.begin()->second->sent_at <= cutoff) {
    RIDGEWAY_COVER("relay.batch_timed_out");
    context_.metrics.dropped_read_count += sent_batches_.begin()->second->unanswered_count;
    ReleaseBatch(sent_batches_.begin());
  }
  // A silent replica is probed with one more batch.
  for (Replica& replica : replicas_) {
    if (replica.unanswered_batch_count > 0) --replica.unanswered_batch_count;
  }
  return queued_bytes_ > 0 || last_sent_at_ > cutoff;
}

void RelayQueue::HandleReply(NodeId replica, uint64_t batch_id, std::string_view frame) {
  // Replies free the queue, so they have a higher limit than requests.
  if (!sent_batches_.contains(batch_id) ||
      context_.queued_bytes >= 2 * kMaxFullQueueCount * context_.max_bytes_per_queue)
    return;
  ReplyFrame& queued = reply_frames_.PushBack();
  queued.replica = replica;
  queued.batch_id = batch_id;
  queued.arrival = context_.loop.Now();
  queued.bytes.assign(frame);
  ChangeQueuedBytes(std::ssize(frame));
  job_.Wake();
}

bool RelayQueue::RunSlice() {
  if (is_batch_due_) SendBatch();
  if (reply_frames_.empty()) return false;
  const ReplyFrame& frame = reply_frames_[0];
  if (const auto batch = sent_batches_.find(frame.batch_id); batch != sent_batches_.end()) {
    if (!AnswerWaiters(frame, *batch->second)) return true;
    if (batch->second->unanswered_count == 0) ReleaseBatch(batch);
  }
  next_waiter_index_ = 0;
  ChangeQueuedBytes(-std::ssize(frame.bytes));
  reply_frames_.PopFront();
  return !reply_frames_.empty();
}

// Returns false if the slice ended before the last waiter.
bool RelayQueue::AnswerWaiters(const ReplyFrame& frame, Batch& batch) {
  if (next_waiter_index_ == 0) DecodeReplies(frame, batch);
  std::vector<ReadBatch::Waiter>& waiters = batch.reads.waiters();
  for (size_t datagram_count = 0; next_waiter_index_ < waiters.size(); ++next_waiter_index_) {
    if (datagram_count >= kMaxDatagramsPerSlice) return false;
    ReadBatch::Waiter& waiter = waiters[next_waiter_index_];
    const std::optional<Reply>& reply = decoded_replies_[waiter.request_index];
    if (!reply || waiter.is_answered) continue;
    AnswerWaiter(batch.reads, waiter, *reply);
    datagram_count += 1 + reply->payload.size() / kMaxDatagramFrameBytes;
    // The notice for a read in doubt precedes its answer.
    if (reply->disposition == Disposition::kOverloaded && reply->error == ErrorCode::kUnavailable)
      continue;
    waiter.is_answered = true;
    --batch.unanswered_count;
    ++context_.metrics.relayed_read_count;
  }
  return true;
}

void RelayQueue::DecodeReplies(const ReplyFrame& frame, const Batch& batch) {
  decoded_frame_ = frame.bytes;  // `frame` moves when its queue grows.
  decoded_replies_.assign(batch.reads.GetRequestCount(), std::nullopt);
  bool has_answer = false;
  Reply reply;
  for (ByteReader reader(decoded_frame_); !reader.empty() && DecodeReply(reader, reply);) {
    if (reply.request_id < decoded_replies_.size()) decoded_replies_[reply.request_id] = reply;
    has_answer |= reply.disposition <= Disposition::kNotOwner;
  }
  if (!has_answer) return;
  const Duration latency = context_.loop.Now() - batch.sent_at;
  batch_latency_ = batch_latency_ == 0ns ? latency : (7 * batch_latency_ + latency) / 8;
  unanswered_since_.reset();
  const auto replica = std::ranges::find(replicas_, frame.replica, &Replica::node);
  if (replica != replicas_.end()) replica->unanswered_batch_count = 0;
}

void RelayQueue::AnswerWaiter(const ReadBatch& batch, const ReadBatch::Waiter& waiter,
                              Reply reply) {
  RIDGEWAY_COVER("relay.read_relayed");
  std::string routes;
  if (reply.disposition == Disposition::kNotOwner) {
    RIDGEWAY_COVER("relay.redirected");
    routes = RebuildRedirect(reply.routes, batch.GetEncodedRequest(waiter.request_index),
                             *waiter.origin.principal);
    reply.routes = routes;
  }
  // The replica's interval describes the queue of its own clients.
  context_.admission.SetSendInterval(kind_.is_scan ? Operation::kList : Operation::kLookup, reply,
                                     /*limits_sender=*/!waiter.origin.bypasses_flood);
  context_.replies.Send(waiter.origin,
                        {.request_id = waiter.request_id,
                         .feed_position = waiter.feed_position,
                         .hot_shard_digest = waiter.hot_shard_digest},
                        reply);
}

// The replica has added table routes that `principal` may not see. Only the shard's own are kept.
std::string RelayQueue::RebuildRedirect(std::string_view routes, std::string_view encoded_request,
                                        const Principal& principal) const {
  pb::RouteUpdate received;
  pb::RouteUpdate update;
  if (received.ParseFromArray(routes.data(), static_cast<int>(routes.size()))) {
    update.mutable_shard_routes()->Swap(received.mutable_shard_routes());
    update.set_packed_fragments(received.packed_fragments());
  }
  ByteReader reader(encoded_request);
  Request request;
  RIDGEWAY_CHECK(DecodeRequest(reader, request));
  AddTableRoutes(context_.cluster, GetRouteKey(context_.hash_seed, request), principal, update);
  context_.cluster.AddLocations(shard_, update);
  return update.SerializeAsString();
}

}  // namespace ridgeway
