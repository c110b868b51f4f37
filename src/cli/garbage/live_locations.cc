#include "cli/garbage/live_locations.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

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

Result<LocationSet> ReadBacklog(Session& session, const QueueEnds& starts, const QueueEnds& ends,
                                LocationPredicate is_selected = kIsAnyLocation) {
  LocationSet backlog;
  const auto add_location = [&](const Location& location) {
    if (is_selected(location)) backlog.emplace(location.object, location.server);
  };
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, ends, add_location, starts));
  return backlog;
}

std::string MakeFilter(std::initializer_list<const LocationSet*> sets) {
  size_t count = 0;
  for (const LocationSet* set : sets) count += set->size();
  LocationFilter filter(count);
  for (const LocationSet* set : sets) {
    for (const auto& [object, server] : *set) filter.AddLocation({server, object});
  }
  return filter.bytes();
}

}  // namespace

// A cut that two walks shared could expire during the sort between them.
Status WalkOwners(Session& session, OwnerVisitor visit, const std::string& filter) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  pb::ScanFilter scan_filter;
  scan_filter.set_omits_directories(true);
  scan_filter.set_location_filter(filter);
  const auto visit_entry = [&](std::string_view directory, std::string_view name,
                               const Entry& entry) {
    return visit(directory, name, entry.locations);
  };
  return WalkCut(*cut, visit_entry, std::move(scan_filter));
}

Result<SharedLocations> FindSharedLocationsInCluster(Session& session,
                                                     const LocationSelection& selection) {
  const auto walk_owners = [&](OwnerVisitor visit) {
    std::vector<Location> selected;
    const auto visit_selected = [&](std::string_view directory, std::string_view name,
                                    std::span<const Location> locations) {
      selected.clear();
      std::ranges::copy_if(locations, std::back_inserter(selected), selection.is_selected);
      return visit(directory, name, selected);
    };
    return WalkOwners(session, visit_selected, selection.filter);
  };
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
  RIDGEWAY_ASSIGN_OR_RETURN(backlog, ReadBacklog(session, {}, ends));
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
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(
      session, [&] { return WalkOwners(session, add_file, MakeFilter({&backlog})); }));
  return queued;
}

// A file that is deleted after the cut queues its locations again, beyond `ends`.
Status CancelLocationsOfExistingFiles(Session& session, LocationPredicate is_selected,
                                      const QueueEnds& starts) {
  RIDGEWAY_ASSIGN_OR_RETURN(ends, WaitForQueueEnds(session));
  RIDGEWAY_ASSIGN_OR_RETURN(unowned_earlier, ReadBacklog(session, {}, starts, is_selected));
  RIDGEWAY_ASSIGN_OR_RETURN(unowned_later, ReadBacklog(session, starts, ends, is_selected));
  if (unowned_earlier.empty() && unowned_later.empty()) return {};
  for (const auto& location : unowned_later) unowned_earlier.erase(location);
  const auto mark_obsolete = [&](const Location& location) {
    unowned_earlier.erase({location.object, location.server});
    unowned_later.erase({location.object, location.server});
  };
  const auto mark_owned = [&](std::string_view, std::string_view,
                              std::span<const Location> locations) {
    std::ranges::for_each(locations, mark_obsolete);
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(
      WalkOwners(session, mark_owned, MakeFilter({&unowned_earlier, &unowned_later})));
  RIDGEWAY_ASSIGN_OR_RETURN(final_ends, WaitForQueueEnds(session));
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, final_ends, mark_obsolete, ends));
  const auto cancel_obsolete = [&](const LocationSet& unowned, const QueueEnds& first,
                                   const QueueEnds& end) {
    const auto is_obsolete = [&](const Location& location) {
      return is_selected(location) && !unowned.contains({location.object, location.server});
    };
    return CancelLiveLocations(session, is_obsolete, end, first);
  };
  RIDGEWAY_ASSIGN_OR_RETURN(earlier_count, cancel_obsolete(unowned_earlier, {}, starts));
  RIDGEWAY_ASSIGN_OR_RETURN(later_count, cancel_obsolete(unowned_later, starts, ends));
  const uint64_t cancelled_count = earlier_count + later_count;
  if (cancelled_count > 0) {
    PrintMessage(fmt::format("removed {} locations of existing files from the garbage queue",
                             cancelled_count));
  }
  return {};
}

}  // namespace ridgeway
