#include "shard/transaction/source_delegator.h"

#include <algorithm>

namespace ridgeway {
namespace {

// Optional boundaries absorb a burst. They leave room for splits, and for the writes that have no
// alternative. The two limits are partition counts of the shard.
constexpr size_t kMaxOptionalBoundaryCount = kMaxPartitionsPerShard / 4;
constexpr size_t kOptionalBoundaryLimit = kMaxPartitionsPerShard * 7 / 8;
constexpr size_t kRequiredBoundaryLimit = kMaxPartitionsPerShard + kReservedPartitionCount;

// More than BoundaryMerger serves within a client's default timeout.
constexpr size_t kMaxWaiterCount = 2048;
// Twice the longest backoff of a client.
constexpr Duration kWaiterLifetime = 1s;

size_t ComputeOptionalLimit(const PartitionTable& partitions) {
  size_t limit = kMaxOptionalBoundaryCount;
  if (partitions.size() < limit) return limit;
  partitions.VisitBelow(
      "/", [&](const Partition& partition) { limit += partition.created_by_rename ? 0 : 1; });
  return std::min(limit, kOptionalBoundaryLimit);
}

}  // namespace

void SourceDelegator::Delegate(uint64_t intent_id, EntryId directory_id,
                               DelegationRequirement requirement, ShardReplyCallback done) {
  const bool is_required = requirement == DelegationRequirement::kRequired;
  const size_t limit = is_required ? kRequiredBoundaryLimit
                                   : ComputeOptionalLimit(context_.state.name_space.partitions());
  const size_t earlier_count = is_required ? EnqueueWaiter(directory_id) : 0;
  if (context_.state.name_space.partitions().size() + earlier_count >= limit) {
    return done(CommandResult::FromOutcome(pb::ShardReply::CONFLICT).reply);
  }
  pb::ShardCommand command;
  command.mutable_delegate_source()->set_intent_id(intent_id);
  command.mutable_delegate_source()->set_max_partition_count(limit);
  command.mutable_delegate_source()->set_is_version_5(true);
  commands_.Run(command, [this, directory_id, done = std::move(done)](const auto& reply) mutable {
    std::erase_if(waiters_,
                  [&](const Waiter& waiter) { return waiter.directory_id == directory_id; });
    done(reply);
  });
}

size_t SourceDelegator::EnqueueWaiter(EntryId directory_id) {
  const TimePoint now = context_.loop.Now();
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.expiry <= now; });
  const size_t index =
      std::ranges::find(waiters_, directory_id, &Waiter::directory_id) - waiters_.begin();
  if (index == kMaxWaiterCount) return index;
  if (index == waiters_.size()) waiters_.push_back({directory_id});
  waiters_[index].expiry = now + kWaiterLifetime;
  return index;
}

}  // namespace ridgeway
