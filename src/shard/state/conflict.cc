#include "shard/state/conflict.h"

#include "namespace/quota.h"

namespace ridgeway {

std::optional<Conflict> FindLockConflict(const ShardState& state, std::string_view path,
                                         LockScope scope, const pb::TransactionId& own,
                                         absl::Span<const ShardId> ignored_coordinators) {
  const pb::Intent* holder = state.intents.FindConflict(path, scope, own, ignored_coordinators);
  if (holder == nullptr) return std::nullopt;
  return LockConflict{std::string(path),
                      scope,
                      own,
                      holder->transaction(),
                      {ignored_coordinators.begin(), ignored_coordinators.end()}};
}

std::optional<Conflict> FindHoldConflict(const Partition& partition) {
  if (!partition.outgoing.held) return std::nullopt;
  return HoldConflict{partition.outgoing.transaction};
}

std::optional<Conflict> FindQuotaConflict(const ShardState& state, const Partition& partition,
                                          const Usage& growth, std::string_view source_path) {
  if (!partition.quota || !partition.HasQuotaLimits() || !HoldsWholeSubtree(partition) ||
      IsWithinQuota(source_path, partition.prefix)) {
    return std::nullopt;
  }
  const pb::QuotaLimits& limits = partition.quota->limits();
  Usage usage = Usage::FromProto(partition.quota->usage());
  if (RefusesGrowth(ComputeRestriction(limits, usage), growth)) return std::nullopt;
  uint64_t oldest_intent_id = UINT64_MAX;
  state.intents.VisitLocks(
      partition.prefix, LockScope::kSubtree, [&](const pb::Intent& intent, std::string_view) {
        const pb::DestinationIntent& destination = intent.destination();
        if (!destination.has_usage() || IsWithinQuota(destination.source_path(), partition.prefix))
          return;
        // A directory of unknown size counts only after its commit. It would delay all growth.
        const bool is_counted = destination.usage().entry_count() <= kMaxInlineCountedEntries + 1;
        usage += is_counted ? Usage::FromProto(destination.usage()) : Usage{1, 0};
        oldest_intent_id = std::min(oldest_intent_id, intent.id());
      });
  if (!RefusesGrowth(ComputeRestriction(limits, usage), growth)) return std::nullopt;
  return ImportConflict{oldest_intent_id};
}

bool HasEnded(const ShardState& state, const Conflict& conflict) {
  if (const auto* lock = std::get_if<LockConflict>(&conflict)) {
    return state.intents.FindConflict(lock->path, lock->scope, lock->own,
                                      lock->ignored_coordinators) == nullptr;
  }
  if (const auto* hold = std::get_if<HoldConflict>(&conflict)) {
    return state.FindExportedPartition(hold->migration) == nullptr;
  }
  return !state.intents.Contains(std::get<ImportConflict>(conflict).intent_id);
}

}  // namespace ridgeway
