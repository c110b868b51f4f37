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
                                     absl::AnyInvocable<void(ShardId)> before_prepare)
    : context_(context),
      before_prepare_(std::move(before_prepare)),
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

bool OptimisticRenames::Start(const Request& request, std::string_view encoded, Attempt attempt) {
  const WriteKey key(request.write_id.client, request.write_id.sequence);
  // A second prepare would conflict with the intent of the first.
  if (const auto found = renames_.find(key); found != renames_.end()) {
    if (found->second.is_proposed) return false;  // The retry table will answer.
    RIDGEWAY_COVER("shard.rename_retry_joins_prepare");
    SetAttempt(found->second, encoded, std::move(attempt));
    return true;
  }
  if (!IsEligible(request)) return false;
  Rename& rename = renames_[key];
  rename.key = key;
  rename.destination_path = request.destination;
  rename.route = locator_.FindFirstHop(GetDestinationKey(rename));
  rename.memory_bytes = sizeof(rename) + encoded.size() + request.destination.size();
  SetAttempt(rename, encoded, std::move(attempt));
  Dispatch(rename);
  return true;
}

void OptimisticRenames::SetAttempt(Rename& rename, std::string_view encoded, Attempt attempt) {
  rename.encoded = encoded;
  if (!rename.attempt) {
    rename.refusal_time = context_.loop.Now() + kMaxPrepareTimeout;
    refusal_times_.emplace_hint(refusal_times_.end(), rename.refusal_time, rename.key);
    if (!refusal_timer_.IsRunning()) {
      refusal_timer_.Start(kMaxPrepareTimeout, [this] { RefuseOverdueAttempts(); });
    }
  }
  rename.attempt = std::move(attempt);
}

std::optional<OptimisticRenames::Attempt> OptimisticRenames::TakeAttempt(Rename& rename) {
  refusal_times_.erase({rename.refusal_time, rename.key});
  return std::exchange(rename.attempt, std::nullopt);
}

void OptimisticRenames::RefuseOverdueAttempts() {
  const TimePoint now = context_.loop.Now();
  while (!refusal_times_.empty()) {
    const auto [time, key] = *refusal_times_.begin();
    if (time > now) return refusal_timer_.Start(time - now, [this] { RefuseOverdueAttempts(); });
    RIDGEWAY_COVER("shard.rename_refused_without_log_entry");
    Rename& rename = renames_.at(key);
    if (rename.queue_position) {
      Dequeue(rename);
      Refuse(rename);
    } else if (std::optional<Attempt> attempt = TakeAttempt(rename)) {
      attempt->refuse(Disposition::kOverloaded);
    }
  }
}

void OptimisticRenames::Refuse(Rename& rename) {
  std::optional<Attempt> attempt = TakeAttempt(rename);
  renames_.erase(WriteKey(rename.key));
  if (attempt) attempt->refuse(Disposition::kOverloaded);
}

void OptimisticRenames::Propose(Rename& rename, const PreparedDestination& prepared) {
  std::optional<Attempt> attempt = TakeAttempt(rename);
  const std::string encoded = std::move(rename.encoded);
  rename.is_proposed = true;
  if (prepared.transaction == 0) {
    renames_.erase(WriteKey(rename.key));
  } else if (!attempt) {
    Close(prepared, /*committed=*/false);
  }
  if (attempt) attempt->propose(encoded, prepared);
}

void OptimisticRenames::Dispatch(Rename& rename) {
  Destination& destination = destinations_[rename.route.shard()];
  if (!destination.window.IsFull()) return SendPrepare(rename);
  // A queue may take as much as remains free, so that one destination leaves room for the others.
  if (queued_bytes_ + destination.queued_bytes >= kMaxQueuedBytes) return Refuse(rename);
  RIDGEWAY_COVER("shard.rename_waits_for_window");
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
  open_transactions_.emplace_hint(open_transactions_.end(), prepared.transaction, rename.key);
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
    destination.window.RecordReply(send_time, now,
                                   reply.is_overloaded() || queue_delay > kMaxPrepareTimeout / 4);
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
    return Propose(rename, prepared);
  }
  open_transactions_.erase(prepared.transaction);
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
  if (!rename.attempt || ++rename.hop_count == OwnerLocator::kMaxHopCount) return Refuse(rename);
  Dispatch(rename);
}

void OptimisticRenames::Close(const PreparedDestination& prepared, bool committed) {
  const auto transaction = open_transactions_.extract(prepared.transaction);
  RIDGEWAY_CHECK(!transaction.empty());
  renames_.erase(transaction.mapped());
  if (committed || prepared.intent_id == 0) return;
  caller_.SendAbort(prepared.shard,
                    MakeTransactionId(context_.state.shard(), prepared.transaction));
}

void OptimisticRenames::RejectAll() {
  for (auto& [key, rename] : renames_) {
    if (std::optional<Attempt> attempt = TakeAttempt(rename))
      attempt->refuse(Disposition::kNotLeader);
  }
}

}  // namespace ridgeway
