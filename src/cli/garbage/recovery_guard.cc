#include "cli/garbage/recovery_guard.h"

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/cut/cluster_cut.h"
#include "cli/garbage/live_locations.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr SharingLimits kReportLimits{.listed_location_count = 100'000,
                                      .additional_path_count = 100'000};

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
  return HasSuspension(queues, kRecoverySuspension);
}

// Reads the files of all shards, since a recovered file can move once its shard is online.
Result<LocationConflicts> RecoveryGuard::FindLocationConflicts(
    const recovery::FreedLocations& freed) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  const pb::GarbageSettings settings = GetNewestSettings(queues);
  LocationConflicts conflicts{.is_queue_enabled = settings.enabled()};
  if (settings.version() == 0) return conflicts;
  const auto walk_owners = [&](OwnerVisitor visit) {
    return WalkOwners(session_, [&](std::string_view directory, std::string_view name,
                                    std::span<const Location> locations) {
      for (const Location& location : locations) {
        conflicts.has_collectable_locations = true;
        if (freed.Contains(location)) conflicts.freed_paths.insert(JoinPath(directory, name));
      }
      return visit(directory, name, locations);
    });
  };
  RIDGEWAY_ASSIGN_OR_RETURN(shared, FindSharedLocations(walk_owners, kReportLimits));
  conflicts.shared = std::move(shared);
  return conflicts;
}

Status RecoveryGuard::ResumeDelivery() {
  RIDGEWAY_RETURN_IF_ERROR(CancelLocationsOfExistingFiles(session_));
  return ResumeGarbageDelivery(session_, kRecoverySuspension);
}

}  // namespace ridgeway
