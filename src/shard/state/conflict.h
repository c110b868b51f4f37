#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/quota_messages.h"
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

// Entries are about to arrive, by a migration or a rename.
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

// A quota that `partition` enforces by itself cannot decide on `growth` while prepared renames from
// outside may fill it. `source_path` is as for CheckQuota.
std::optional<Conflict> FindQuotaConflict(const ShardState& state, const Partition& partition,
                                          const Usage& growth, std::string_view source_path);

bool HasEnded(const ShardState& state, const Conflict& conflict);

}  // namespace ridgeway
