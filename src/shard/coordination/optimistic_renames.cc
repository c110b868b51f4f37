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
constexpr PreparedDestination kNoDestination;

}  // namespace

OptimisticRenames::OptimisticRenames(const ShardContext& context,
                                     absl::AnyInvocable<void(ShardId)> before_prepare)
    : context_(context),
      before_prepare_(std::move(before_prepare)),
      caller_(context),
      locator_(context),
      last_number_(kMinOptimisticNumber + context.loop.GenerateRandom() / 4) {}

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

void OptimisticRenames::Start(const Request& request, std::string_view encoded, TimePoint deadline,
                              Callback done) {
  Dispatch(std::make_unique<Rename>(
      Rename{encoded, std::string(request.destination), deadline, std::move(done)}));
}

void OptimisticRenames::Dispatch(std::unique_ptr<Rename> rename) {
  if (context_.loop.Now() >= rename->deadline) return rename->done(nullptr);
  // The redirect of an earlier rename may have corrected the route of a queued one.
  if (rename->hop_count == 0) rename->route = locator_.FindFirstHop(GetDestinationKey(*rename));
  Destination& destination = destinations_[rename->route.shard()];
  if (!destination.window.IsFull()) return SendPrepare(std::move(rename));
  // A queue may take as much as remains free, so that one destination leaves room for the others.
  if (queued_bytes_ + destination.queued_bytes >= context_.node.request_queue_bytes)
    return rename->done(nullptr);
  RIDGEWAY_COVER("call.rename_waits_for_window");
  destination.queued_bytes += rename->GetMemoryBytes();
  queued_bytes_ += rename->GetMemoryBytes();
  destination.queue.push_back(std::move(rename));
}

void OptimisticRenames::DrainQueue(Destination& destination) {
  while (!destination.queue.empty() && !destination.window.IsFull()) {
    std::unique_ptr<Rename> rename = std::move(destination.queue.front());
    destination.queue.pop_front();
    destination.queued_bytes -= rename->GetMemoryBytes();
    queued_bytes_ -= rename->GetMemoryBytes();
    Dispatch(std::move(rename));
  }
}

// Reads the source again, because it may have changed while the rename was queued or redirected.
void OptimisticRenames::SendPrepare(std::unique_ptr<Rename> rename) {
  ByteReader reader(rename->encoded);
  RIDGEWAY_CHECK(DecodeRequest(reader, request_));
  if (!IsEligible(request_)) return rename->done(&kNoDestination);
  const PreparedDestination prepared{.transaction = ++last_number_,
                                     .shard = rename->route.shard(),
                                     .source_id = source_.entry.attributes.id,
                                     .source_version = source_.entry.attributes.version};
  open_numbers_.emplace_hint(open_numbers_.end(), prepared.transaction);
  pb::ShardRequest call;
  pb::Intent& intent = *call.mutable_command()->mutable_prepare();
  *intent.mutable_transaction() = MakeTransactionId(context_.state.shard(), prepared.transaction,
                                                    request_.write_id.issued_at_us);
  intent.set_queues_garbage(false);
  DescribeRename(context_.state.name_space, request_, source_, *intent.mutable_destination());
  locator_.SetRouteHint(GetDestinationKey(*rename), rename->route, call);

  Destination& destination = destinations_.at(prepared.shard);
  destination.window.RecordSend();
  before_prepare_(prepared.shard);
  auto on_reply = [this, rename = std::move(rename), &destination, prepared,
                   send_time = context_.loop.Now()](const pb::ShardReply& reply) mutable {
    const TimePoint now = context_.loop.Now();
    // An idle destination needs one round trip for the call and one for its commit.
    const Duration queue_delay = now - send_time - 2 * context_.node.caller.GetRoundTrip();
    using enum PrepareWindow::Signal;
    const PrepareWindow::Signal timeliness = queue_delay > kMaxPrepareTimeout / 4 ? kLate : kTimely;
    destination.window.RecordReply(send_time, now,
                                   reply.is_overloaded() ? kOverloaded : timeliness);
    OnPrepareReply(std::move(rename), prepared, reply);
    DrainQueue(destination);
  };
  caller_.Call(prepared.shard, call, kCallTimeout, std::move(on_reply), PeerPriority::kDatagram);
}

void OptimisticRenames::OnPrepareReply(std::unique_ptr<Rename> rename, PreparedDestination prepared,
                                       const pb::ShardReply& reply) {
  const bool is_local = prepared.shard == context_.state.shard();
  const bool has_voted = reply.outcome() == pb::ShardReply::OK ||
                         (reply.outcome() == pb::ShardReply::CONFLICT && !reply.is_overloaded());
  if (has_voted && !is_local) {
    prepared.intent_id = reply.id();
    prepared.replaced_entry = reply.replaced_entry();
    return rename->done(&prepared);
  }
  open_numbers_.erase(prepared.transaction);
  if (reply.outcome() == pb::ShardReply::OK || reply.timed_out()) {
    caller_.SendAbort(prepared.shard,
                      MakeTransactionId(context_.state.shard(), prepared.transaction));
  }
  if (reply.is_overloaded()) return rename->done(nullptr);
  if (reply.outcome() != pb::ShardReply::NOT_OWNER) {
    // An error is an answer only if the source was locked when the destination found it.
    RIDGEWAY_COVER("shard.optimistic_rename_falls_back");
    return rename->done(&kNoDestination);
  }
  rename->route =
      locator_.FollowRedirect(GetDestinationKey(*rename), rename->route, reply.routes());
  if (++rename->hop_count == OwnerLocator::kMaxHopCount) return rename->done(nullptr);
  Dispatch(std::move(rename));
}

void OptimisticRenames::Close(const PreparedDestination& prepared, bool committed) {
  RIDGEWAY_CHECK(open_numbers_.erase(prepared.transaction) == 1);
  if (committed || prepared.intent_id == 0) return;
  caller_.SendAbort(prepared.shard,
                    MakeTransactionId(context_.state.shard(), prepared.transaction));
}

}  // namespace ridgeway
