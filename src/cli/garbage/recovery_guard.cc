#include "cli/garbage/recovery_guard.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/cut/cut_walker.h"
#include "cli/garbage/live_locations.h"
#include "cli/output.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

struct RecoveredLocation {
  uint64_t object = 0;
  uint32_t server = 0;
  bool is_freed = false;
  bool has_owner = false;
  bool is_shared = false;

  std::pair<uint64_t, uint32_t> GetKey() const { return {object, server}; }
};

using RecoveredLocations = std::vector<RecoveredLocation>;  // Sorted by key.

// Returns each of `locations` that `recovered` has, once.
std::set<RecoveredLocation*> FindLocations(RecoveredLocations& recovered,
                                           std::span<const Location> locations) {
  std::set<RecoveredLocation*> matches;
  for (const Location& location : locations) {
    const std::pair key(location.object, location.server);
    const auto found = std::ranges::lower_bound(recovered, key, {}, &RecoveredLocation::GetKey);
    if (found != recovered.end() && found->GetKey() == key) matches.insert(&*found);
  }
  return matches;
}

Result<RecoveredLocations> ReadLocations(Session& session, const std::set<ShardId>& shards,
                                         const recovery::FreedLocations& freed) {
  const auto is_selected = [&](const pb::GroupStatus& shard) {
    return shards.contains(shard.id());
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session, is_selected));
  RecoveredLocations recovered;
  const auto add_locations = [&](std::string_view, std::string_view, const Entry& entry) {
    for (const Location& location : entry.locations) {
      recovered.push_back({location.object, location.server, freed.Contains(location)});
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkPartialCut(*cut, add_locations).status());
  std::ranges::sort(recovered, {}, &RecoveredLocation::GetKey);
  return recovered;
}

Status AddConflictingPaths(Session& session, RecoveredLocations& recovered,
                           LocationConflicts& conflicts) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  bool has_conflict = false;
  const auto count_owners = [&](std::string_view, std::string_view, const Entry& entry) {
    for (RecoveredLocation* match : FindLocations(recovered, entry.locations)) {
      match->is_shared = std::exchange(match->has_owner, true);
      has_conflict |= match->is_shared || match->is_freed;
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkCut(*cut, count_owners));
  if (!has_conflict) return {};
  return WalkCut(*cut, [&](std::string_view directory, std::string_view name, const Entry& entry) {
    for (const RecoveredLocation* match : FindLocations(recovered, entry.locations)) {
      if (match->is_freed) conflicts.freed_paths.insert(JoinPath(directory, name));
      if (match->is_shared) conflicts.shared_paths.insert(JoinPath(directory, name));
    }
    return Status();
  });
}

}  // namespace

Result<std::set<ShardId>> RecoveryGuard::ListUnavailableShards() {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session_.GetClusterStatus());
  std::set<ShardId> shards;
  for (const pb::GroupStatus& shard : status.shards()) {
    if (!IsShardServing(shard)) shards.insert(shard.id());
  }
  return shards;
}

Status RecoveryGuard::SuspendDelivery() {
  RIDGEWAY_ASSIGN_OR_RETURN(unavailable_shards, ListUnavailableShards());
  return SuspendGarbageDelivery(session_, kRecoverySuspension, unavailable_shards);
}

Result<bool> RecoveryGuard::IsDeliverySuspended() {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session_));
  return std::ranges::any_of(queues, [](const pb::GarbageReply& queue) {
    return std::ranges::count(queue.header().suspensions(), kRecoverySuspension) > 0;
  });
}

Result<LocationConflicts> RecoveryGuard::FindLocationConflicts(
    const std::set<ShardId>& recovered_shards, const recovery::FreedLocations& freed) {
  LocationConflicts conflicts;
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  if (recovered_shards.empty() || GetNewestSettings(queues).version() == 0) return conflicts;
  RIDGEWAY_ASSIGN_OR_RETURN(recovered, ReadLocations(session_, recovered_shards, freed));
  if (recovered.empty()) return conflicts;
  conflicts.has_collectable_locations = true;
  RIDGEWAY_RETURN_IF_ERROR(AddConflictingPaths(session_, recovered, conflicts));
  if (!GetNewestSettings(queues).enabled())
    conflicts.allowed_shared_paths.merge(conflicts.shared_paths);
  return conflicts;
}

Status RecoveryGuard::ResumeDelivery() {
  RIDGEWAY_ASSIGN_OR_RETURN(cancelled_count, CancelLocationsOfExistingFiles(session_));
  if (cancelled_count > 0) {
    PrintMessage(fmt::format("removed {} locations of existing files from the garbage queue",
                             cancelled_count));
  }
  return ResumeGarbageDelivery(session_, kRecoverySuspension);
}

}  // namespace ridgeway
