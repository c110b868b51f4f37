#include "shard/state/conflict.h"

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
