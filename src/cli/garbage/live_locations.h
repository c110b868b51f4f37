#pragma once

#include "cli/garbage/garbage_control.h"
#include "cli/garbage/shared_locations.h"

namespace ridgeway {

// An OwnerWalker for the live and trashed files of a new cut.
Status WalkOwners(Session& session, OwnerVisitor visit);

Result<SharedLocations> FindSharedLocationsInCluster(Session& session);

// The locations that both a garbage queue and a live or trashed file have.
struct QueuedLiveLocations {
  uint64_t count = 0;
  std::vector<std::pair<Location, std::string>> listed;  // The first of them, each with one path.
};

// Holds the backlog of `queues` in memory. Unless that is empty, reads the whole namespace.
Result<QueuedLiveLocations> FindQueuedLiveLocations(Session& session, const GarbageReplies& queues);

// Removes each location that a live or trashed file has from the garbage queues, and prints their
// number. Reads the whole namespace, and holds the backlog in memory. Suspend the delivery first.
Status CancelLocationsOfExistingFiles(Session& session);

// The same for the locations before `ends`. Also removes each of those that a deletion has queued
// again since, so that it gets the whole delay.
Status CancelLocationsOfExistingFiles(Session& session, const QueueEnds& ends);

}  // namespace ridgeway
