#pragma once

#include <optional>
#include <set>
#include <vector>

#include "admin/garbage/recovery_guard.h"
#include "cli/commands/check_command.h"
#include "recovery/reconciliation.h"

namespace ridgeway {

struct RecoveryResult {
  std::set<NodeId> revoked_nodes;
  std::set<ShardId> disputed_shards;  // Those that this run has taken offline with a majority.
  bool is_controller_recovered = false;
  bool is_upgrade_held = false;
  std::vector<ShardId> leaderless_shards;
  std::vector<ShardId> offline_shards;
  recovery::ReconciliationReport report;
  LocationConflicts conflicts;
  std::optional<CheckOutput> check;
};

// Prints the same findings and warnings as text or as JSON. Succeeds only after the standard output
// has accepted them all, so that the shards can forget them.
Status PrintRecoveryReport(const Session& session, const RecoveryResult& result);

}  // namespace ridgeway
