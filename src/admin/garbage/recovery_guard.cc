#include "admin/garbage/recovery_guard.h"

#include <algorithm>

#include "admin/cut/cluster_cut.h"
#include "admin/cut/cut_walker.h"
#include "admin/garbage/live_locations.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr SharingLimits kReportLimits{.listed_location_count = 100'000,
                                      .additional_path_count = 100'000};

// Only injected bugs call this. Returns the object and the server of each location.
Result<std::set<std::pair<uint64_t, uint32_t>>> ReadLocationsOfRecoveredShards(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  const auto is_recovered = [&](const pb::GroupStatus& shard) {
    return std::ranges::any_of(queues, [&](const pb::GarbageReply& queue) {
      return queue.shard() == shard.id() && queue.incarnation() > 0;
    });
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session, is_recovered));
  std::set<std::pair<uint64_t, uint32_t>> locations;
  const auto add_locations = [&](std::string_view, std::string_view, const Entry& entry) {
    for (const Location& item : entry.locations) locations.emplace(item.object, item.server);
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkPartialCut(*cut, add_locations).status());
  return locations;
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
  return HasSuspension(queues, kRecoverySuspension);
}

// Reads the files of all shards, since a recovered file can move once its shard is online.
Result<LocationConflicts> RecoveryGuard::FindLocationConflicts(
    const recovery::FreedLocations& freed, bool follows_dispute) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  const pb::GarbageSettings settings = GetNewestSettings(queues);
  LocationConflicts conflicts{.is_queue_enabled = settings.enabled()};
  if (settings.version() == 0 && !follows_dispute) {
    RIDGEWAY_RETURN_IF_ERROR(MarkOwnersOfSharedLocations(session_));
    return conflicts;
  }
  const auto walk_owners = [&](OwnerVisitor visit) {
    return WalkOwners(session_, [&](std::string_view directory, std::string_view name,
                                    std::span<const Location> locations, bool is_marked) {
      for (const Location& location : locations) {
        conflicts.has_collectable_locations = settings.version() > 0;
        if (freed.Contains(location)) conflicts.freed_paths.insert(JoinPath(directory, name));
      }
      return visit(directory, name, locations, is_marked);
    });
  };
  RIDGEWAY_ASSIGN_OR_RETURN(shared, SearchAndMarkOwners(session_, [&] {
                              return FindSharedLocations(walk_owners, kReportLimits);
                            }));
  if (IsBugInjected("recovery_hides_shared_locations") && !settings.enabled()) return conflicts;
  if (IsBugInjected("recovery_forgets_moved_shared_location")) {
    RIDGEWAY_ASSIGN_OR_RETURN(recovered, ReadLocationsOfRecoveredShards(session_));
    shared.count -= std::erase_if(shared.listed, [&](const SharedLocation& item) {
      return !recovered.contains({item.location.object, item.location.server});
    });
  }
  conflicts.shared = std::move(shared);
  return conflicts;
}

Status RecoveryGuard::CancelUncertainLocations(const std::set<ShardId>& recovered_shards) {
  RIDGEWAY_ASSIGN_OR_RETURN(ends, WaitForQueueEnds(session_));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  QueueEnds starts = GetEndsAtSuspension(queues, kRecoverySuspension);
  for (const pb::GarbageReply& queue : queues) {
    // A leader makes a location deliverable only after its write has committed, and not while the
    // queue is suspended.
    if (recovered_shards.contains(queue.shard())) {
      starts[queue.shard()] = queue.header().deliverable_end();
    }
  }
  const auto accept_location = [](const Location&) { return true; };
  RIDGEWAY_ASSIGN_OR_RETURN(count, CancelLiveLocations(session_, accept_location, ends, starts));
  if (count > 0) {
    PrintMessage(
        fmt::format("removed {} locations from the garbage queue, since uncertain writes may have "
                    "released them",
                    count));
  }
  return {};
}

Status RecoveryGuard::ResumeDelivery() {
  if (IsBugInjected("recovery_loses_garbage_state")) {
    RIDGEWAY_ASSIGN_OR_RETURN(ends, WaitForQueueEnds(session_));
    RIDGEWAY_ASSIGN_OR_RETURN(recovered, ReadLocationsOfRecoveredShards(session_));
    const auto is_live = [&](const Location& item) {
      return recovered.contains({item.object, item.server});
    };
    RIDGEWAY_RETURN_IF_ERROR(CancelLiveLocations(session_, is_live, ends).status());
    return ResumeGarbageDelivery(session_, kRecoverySuspension);
  }
  RIDGEWAY_RETURN_IF_ERROR(CancelLocationsOfExistingFiles(session_));
  return ResumeGarbageDelivery(session_, kRecoverySuspension);
}

}  // namespace ridgeway
