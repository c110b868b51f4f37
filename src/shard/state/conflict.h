#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "shard/state/shard_state.h"

namespace ridgeway {

struct LockConflict {
  std::string path;
  LockScope scope = LockScope::kPath;
  pb::TransactionId own;     // Empty unless a prepare met the lock.
  pb::TransactionId holder;  // The oldest one.
  std::vector<ShardId> ignored_coordinators;
};

struct HoldConflict {
  uint64_t migration = 0;  // A transaction number.
};

struct ImportConflict {
  uint64_t intent_id = 0;
};

// Why a command changed nothing. The leader proposes it again once the conflict has ended.
using Conflict = std::variant<LockConflict, HoldConflict, ImportConflict>;

std::optional<Conflict> FindLockConflict(
    const ShardState& state, std::string_view path, LockScope scope,
    const pb::TransactionId& own = pb::TransactionId::default_instance(),
    absl::Span<const ShardId> ignored_coordinators = {});

std::optional<Conflict> FindHoldConflict(const Partition& partition);

bool HasEnded(const ShardState& state, const Conflict& conflict);

}  // namespace ridgeway
