#include "cli/garbage/live_locations.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/errors.h"
#include "cli/cut/cut_walker.h"
#include "cli/garbage/garbage_control.h"

namespace ridgeway {

Result<uint64_t> CancelLocationsOfExistingFiles(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(ends, WaitForQueueEnds(session));
  return CancelLocationsOfExistingFiles(session, ends);
}

// A file that is deleted after the cut queues its locations again, beyond `ends`.
Result<uint64_t> CancelLocationsOfExistingFiles(Session& session, const QueueEnds& ends) {
  absl::flat_hash_set<std::pair<uint64_t, uint32_t>> unowned_locations;
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, ends, [&](const Location& location) {
    unowned_locations.emplace(location.object, location.server);
  }));
  if (unowned_locations.empty()) return uint64_t{0};
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  RIDGEWAY_RETURN_IF_ERROR(
      WalkCut(*cut, [&](std::string_view, std::string_view, const Entry& entry) {
        for (const Location& location : entry.locations) {
          unowned_locations.erase({location.object, location.server});
        }
        return Status();
      }));
  cut.reset();
  RIDGEWAY_ASSIGN_OR_RETURN(later_ends, WaitForQueueEnds(session));
  const auto mark_superseded = [&](const Location& location) {
    unowned_locations.erase({location.object, location.server});
  };
  RIDGEWAY_RETURN_IF_ERROR(
      VisitQueuedLocations(session, later_ends, mark_superseded, /*starts=*/ends));
  const auto is_live = [&](const Location& location) {
    return !unowned_locations.contains({location.object, location.server});
  };
  return CancelLiveLocations(session, is_live, ends);
}

}  // namespace ridgeway
