#include "shard/coordination/optimistic_renames.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/path.h"
#include "shard/coordination/preparation.h"
#include "shard/state/conflict.h"

namespace ridgeway {
namespace {

// Outlasts a failover of the destination. No client and no lock on the source waits for this.
constexpr Duration kCallTimeout = 2s;
constexpr size_t kMaxQueuedBytes = 8 << 20;

}  // namespace

OptimisticRenames::OptimisticRenames(const ShardContext& context,
                                     absl::AnyInvocable<void(ShardId)> before_prepare,
                                     ReplayCallback replay)
    : context_(context),
      before_prepare_(std::move(before_prepare)),
      replay_(std::move(replay)),
      caller_(context),
      locator_(context),
      last_number_(kMinOptimisticNumber + context.loop.GenerateRandom() / 4),
      refusal_timer_(context.loop) {}

RouteKey OptimisticRenames::GetDestinationKey(const Rename& rename) const {
  return GetEntryRouteKey(context_.node.hash_seed, rename.destination_path);
}

bool OptimisticRenames::IsEligible(const Request& request) {
  const ShardState& state = context_.state;
  const Namespace& name_space = state.name_space;
  if (IsRootPath(request.path) || IsRootPath(request.destination) ||
      name_space.Resolve(GetEntryRouteKey(name_space.hash_seed(), request.destination)).owned() ||
      FindLockConflict(state, request.path, LockScope::kSubtree)) {
    return false;
  }
  name_space.FindEntry(request.path, source_);
  return source_.exists && !source_.is_directory() && !source_.parent.partition->outgoing.held;
}

void OptimisticRenames::Start(const ClientOrigin& origin, const Request& request,
                              std::string_view encoded, TimePoint deadline, Callback done) {
  const WriteKey key(request.write_id.client, request.write_id.sequence);
  const auto [position, is_new] = renames_.try_emplace(key);
  Rename& rename = position->second;
  RIDGEWAY_CHECK(!rename.done);
  // A client that reuses an id must not get another destination. Apply validates the source.
  if (!is_new && rename.destination_path != request.destination) return done(nullptr);
  rename.done = std::move(done);
  rename.refusal_time = deadline;
  refusal_times_.emplace_hint(refusal_times_.end(), deadline, key);
  if (refusal_times_.begin()->second == key) {
    refusal_timer_.Start(std::max<Duration>(deadline - context_.loop.Now(), 0ns),
                         [this] { RefuseOverdueRenames(); });
  }
  if (!is_new) {
    RIDGEWAY_COVER("call.rename_retry_joins_prepare");
    return;
  }
  rename.key = key;
  rename.origin = origin;
  rename.encoded = encoded;
  rename.destination_path = request.destination;
  rename.memory_bytes = sizeof(rename) + encoded.size() + request.destination.size();
  rename.route = locator_.FindFirstHop(GetDestinationKey(rename));
  Dispatch(rename);
}

OptimisticRenames::Callback OptimisticRenames::TakeCallback(Rename& rename) {
  refusal_times_.erase({rename.refusal_time, rename.key});
  return std::exchange(rename.done, nullptr);
}

void OptimisticRenames::RefuseOverdueRenames() {
  const TimePoint now = context_.loop.Now();
  while (!refusal_times_.empty()) {
    const auto [time, key] = *refusal_times_.begin();
    if (time > now) return refusal_timer_.Start(time - now, [this] { RefuseOverdueRenames(); });
    RIDGEWAY_COVER("shard.rename_refused_without_log_entry");
    Rename& rename = renames_.at(key);
    if (rename.queue_position) {
      Dequeue(rename);
      Refuse(rename);
    } else {
      TakeCallback(rename)(nullptr);
    }
  }
}

void OptimisticRenames::Refuse(Rename& rename) {
  Callback done = TakeCallback(rename);
  renames_.erase(WriteKey(rename.key));
  if (done) done(nullptr);
}

void OptimisticRenames::Propose(Rename& rename, const PreparedDestination& prepared) {
  Callback done = TakeCallback(rename);
  renames_.erase(WriteKey(rename.key));
  if (done) return done(&prepared);
  if (prepared.transaction != 0) Close(prepared, /*committed=*/false);
}

void OptimisticRenames::Dispatch(Rename& rename) {
  Destination& destination = destinations_[rename.route.shard()];
  if (!destination.window.IsFull()) return SendPrepare(rename);
  // A queue may take as much as remains free, so that one destination leaves room for the others.
  if (queued_bytes_ + destination.queued_bytes >= kMaxQueuedBytes) return Refuse(rename);
  RIDGEWAY_COVER("call.rename_waits_for_window");
  rename.queue_position = destination.queue.insert(destination.queue.end(), &rename);
  destination.queued_bytes += rename.memory_bytes;
  queued_bytes_ += rename.memory_bytes;
}

void OptimisticRenames::Dequeue(Rename& rename) {
  RIDGEWAY_CHECK(rename.queue_position.has_value());
  Destination& destination = destinations_.at(rename.route.shard());
  destination.queue.erase(*rename.queue_position);
  rename.queue_position.reset();
  destination.queued_bytes -= rename.memory_bytes;
  queued_bytes_ -= rename.memory_bytes;
}

void OptimisticRenames::DrainQueue(Destination& destination) {
  while (!destination.queue.empty() && !destination.window.IsFull()) {
    Rename& rename = *destination.queue.front();
    Dequeue(rename);
    // The redirect of an earlier rename may have corrected the route.
    if (rename.hop_count == 0) rename.route = locator_.FindFirstHop(GetDestinationKey(rename));
    Dispatch(rename);
  }
}

// Reads the source again, because it may have changed while the rename was queued or redirected.
void OptimisticRenames::SendPrepare(Rename& rename) {
  ByteReader reader(rename.encoded);
  RIDGEWAY_CHECK(DecodeRequest(reader, request_));
  if (!IsEligible(request_)) return Propose(rename, {});
  const PreparedDestination prepared{.transaction = ++last_number_,
                                     .shard = rename.route.shard(),
                                     .source_id = source_.entry.attributes.id,
                                     .source_version = source_.entry.attributes.version};
  open_numbers_.emplace_hint(open_numbers_.end(), prepared.transaction);
  pb::ShardRequest call;
  pb::Intent& intent = *call.mutable_command()->mutable_prepare();
  *intent.mutable_transaction() = MakeTransactionId(context_.state.shard(), prepared.transaction,
                                                    request_.write_id.issued_at_us);
  DescribeRename(context_.state.name_space, request_, source_, *intent.mutable_destination());
  locator_.SetRouteHint(GetDestinationKey(rename), rename.route, call);

  Destination& destination = destinations_.at(prepared.shard);
  destination.window.RecordSend();
  before_prepare_(prepared.shard);
  auto on_reply = [this, &rename, &destination, prepared,
                   send_time = context_.loop.Now()](const pb::ShardReply& reply) {
    const TimePoint now = context_.loop.Now();
    // An idle destination needs one round trip for the call and one for its commit.
    const Duration queue_delay = now - send_time - 2 * context_.node.caller.GetRoundTrip();
    using enum PrepareWindow::Signal;
    const PrepareWindow::Signal timeliness = queue_delay > kMaxPrepareTimeout / 4 ? kLate : kTimely;
    destination.window.RecordReply(send_time, now,
                                   reply.is_overloaded() ? kOverloaded : timeliness);
    OnPrepareReply(rename, prepared, reply);
    DrainQueue(destination);
  };
  caller_.Call(prepared.shard, call, kCallTimeout, on_reply);
}

void OptimisticRenames::OnPrepareReply(Rename& rename, PreparedDestination prepared,
                                       const pb::ShardReply& reply) {
  const bool is_local = prepared.shard == context_.state.shard();
  const bool has_voted = reply.outcome() == pb::ShardReply::OK ||
                         (reply.outcome() == pb::ShardReply::CONFLICT && !reply.is_overloaded());
  if (has_voted && !is_local) {
    prepared.intent_id = reply.id();
    prepared.replaced_entry = reply.replaced_entry();
    // The refusal was not final, so the write may still apply. Waiting for the client's own retry
    // would keep the destination locked.
    if (!rename.done && reply.outcome() == pb::ShardReply::OK &&
        replay_(rename.origin, rename.encoded, prepared)) {
      RIDGEWAY_COVER("call.refused_rename_replayed");
      renames_.erase(WriteKey(rename.key));
      return;
    }
    return Propose(rename, prepared);
  }
  open_numbers_.erase(prepared.transaction);
  if (reply.outcome() == pb::ShardReply::OK || reply.timed_out()) {
    caller_.SendAbort(prepared.shard,
                      MakeTransactionId(context_.state.shard(), prepared.transaction));
  }
  if (reply.is_overloaded()) return Refuse(rename);
  if (reply.outcome() != pb::ShardReply::NOT_OWNER) {
    // An error is an answer only if the source was locked when the destination found it.
    RIDGEWAY_COVER("shard.optimistic_rename_falls_back");
    return Propose(rename, {});
  }
  rename.route = locator_.FollowRedirect(GetDestinationKey(rename), rename.route, reply.routes());
  if (!rename.done || ++rename.hop_count == OwnerLocator::kMaxHopCount) return Refuse(rename);
  Dispatch(rename);
}

void OptimisticRenames::Close(const PreparedDestination& prepared, bool committed) {
  RIDGEWAY_CHECK(open_numbers_.erase(prepared.transaction) == 1);
  if (committed || prepared.intent_id == 0) return;
  caller_.SendAbort(prepared.shard,
                    MakeTransactionId(context_.state.shard(), prepared.transaction));
}

}  // namespace ridgeway
