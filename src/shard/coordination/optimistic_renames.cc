#include "shard/coordination/optimistic_renames.h"

#include "base/coverage.h"
#include "base/path.h"
#include "shard/coordination/preparation.h"
#include "shard/state/conflict.h"

namespace ridgeway {
namespace {

// Logged transactions count from 1. Each leadership draws its own start above this, because a
// number must never be reused and no counter of these transactions is replicated.
constexpr uint64_t kMinNumber = uint64_t{1} << 63;

}  // namespace

OptimisticRenames::OptimisticRenames(const ShardContext& context, Task before_prepare)
    : context_(context),
      before_prepare_(std::move(before_prepare)),
      caller_(context),
      last_number_(kMinNumber + context.loop.GenerateRandom() / 4) {}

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

void OptimisticRenames::Prepare(const Request& request, ProposeCallback propose) {
  before_prepare_();
  PreparedDestination prepared{.transaction = ++last_number_,
                               .source_id = source_.entry.attributes.id,
                               .source_version = source_.entry.attributes.version};
  open_numbers_.insert(open_numbers_.end(), prepared.transaction);
  pb::ShardRequest call;
  pb::Intent& intent = *call.mutable_command()->mutable_prepare();
  *intent.mutable_transaction() = MakeTransactionId(context_.state.shard(), prepared.transaction,
                                                    request.write_id.issued_at_us);
  DescribeRename(context_.state.name_space, request, source_, *intent.mutable_destination());
  auto on_reply = [this, prepared, propose = std::move(propose)](
                      ShardId shard, const pb::ShardReply& reply) mutable {
    prepared.shard = shard;
    // An error is an answer only if the source was locked when the destination found it.
    if (reply.outcome() == pb::ShardReply::FAILED || shard == context_.state.shard()) {
      RIDGEWAY_COVER("shard.optimistic_rename_falls_back");
      Close(prepared, /*committed=*/false);
      return propose({});
    }
    if (reply.outcome() == pb::ShardReply::OK) prepared.intent_id = reply.id();
    prepared.replaced_entry = reply.replaced_entry();
    propose(prepared);
  };
  caller_.CallOwner(std::string(request.destination), std::move(call), kPrepareTimeout,
                    std::move(on_reply));
}

void OptimisticRenames::Close(const PreparedDestination& prepared, bool committed) {
  open_numbers_.erase(prepared.transaction);
  if (committed) return;
  caller_.SendAbort(prepared.shard,
                    MakeTransactionId(context_.state.shard(), prepared.transaction));
}

}  // namespace ridgeway
