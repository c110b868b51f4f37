#include "cli/garbage/live_locations.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/cut/cut_retry.h"
#include "cli/cut/cut_walker.h"
#include "cli/garbage/garbage_control.h"
#include "cli/output.h"

namespace ridgeway {
namespace {

using LocationSet = absl::flat_hash_set<std::pair<uint64_t, uint32_t>>;  // Object and server.

Result<LocationSet> ReadBacklog(Session& session, const QueueEnds& ends) {
  LocationSet backlog;
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, ends, [&](const Location& location) {
    backlog.emplace(location.object, location.server);
  }));
  return backlog;
}

}  // namespace

// A cut that two walks shared could expire during the sort between them.
Status WalkOwners(Session& session, OwnerVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  return WalkCut(*cut, [&](std::string_view directory, std::string_view name, const Entry& entry) {
    return visit(directory, name, entry.locations);
  });
}

Result<SharedLocations> FindSharedLocationsInCluster(Session& session) {
  const auto walk_owners = [&](OwnerVisitor visit) { return WalkOwners(session, visit); };
  Result<SharedLocations> shared = SharedLocations();
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(
      session, [&] { return (shared = FindSharedLocations(walk_owners)).status(); }));
  return shared;
}

// The backlog is older than the cut, so a file that is deleted meanwhile is in at most one of them.
Result<QueuedLiveLocations> FindQueuedLiveLocations(Session& session,
                                                    const GarbageReplies& queues) {
  QueueEnds ends;
  for (const pb::GarbageReply& queue : queues) ends[queue.shard()] = queue.header().next_sequence();
  RIDGEWAY_ASSIGN_OR_RETURN(backlog, ReadBacklog(session, ends));
  QueuedLiveLocations queued;
  if (backlog.empty()) return queued;
  const auto add_file = [&](std::string_view directory, std::string_view name,
                            std::span<const Location> locations) {
    for (const Location& location : locations) {
      if (backlog.erase({location.object, location.server}) > 0 &&
          ++queued.count <= SharingLimits().listed_location_count) {
        queued.listed.emplace_back(location, JoinPath(directory, name));
      }
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(
      RetryIfReplicasMove(session, [&] { return WalkOwners(session, add_file); }));
  return queued;
}

Status CancelLocationsOfExistingFiles(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(ends, WaitForQueueEnds(session));
  return CancelLocationsOfExistingFiles(session, ends);
}

// A file that is deleted after the cut queues its locations again, beyond `ends`.
Status CancelLocationsOfExistingFiles(Session& session, const QueueEnds& ends) {
  RIDGEWAY_ASSIGN_OR_RETURN(unowned_locations, ReadBacklog(session, ends));
  if (unowned_locations.empty()) return {};
  RIDGEWAY_RETURN_IF_ERROR(WalkOwners(
      session, [&](std::string_view, std::string_view, std::span<const Location> locations) {
        for (const Location& location : locations) {
          unowned_locations.erase({location.object, location.server});
        }
        return Status();
      }));
  RIDGEWAY_ASSIGN_OR_RETURN(later_ends, WaitForQueueEnds(session));
  const auto mark_superseded = [&](const Location& location) {
    unowned_locations.erase({location.object, location.server});
  };
  RIDGEWAY_RETURN_IF_ERROR(
      VisitQueuedLocations(session, later_ends, mark_superseded, /*starts=*/ends));
  const auto is_live = [&](const Location& location) {
    return !unowned_locations.contains({location.object, location.server});
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cancelled_count, CancelLiveLocations(session, is_live, ends));
  if (cancelled_count > 0) {
    PrintMessage(fmt::format("removed {} locations of existing files from the garbage queue",
                             cancelled_count));
  }
  return {};
}

}  // namespace ridgeway
