#pragma once

#include "admin/garbage/garbage_control.h"
#include "admin/garbage/shared_locations.h"

namespace ridgeway {

struct LocationSelection {
  LocationPredicate is_selected = kIsAnyLocation;
  std::string filter;  // A LocationFilter that has all of them, with which the shards skip files.
};

// An OwnerWalker for the live and trashed files of a new cut. It may skip those that have no
// location in the LocationFilter `filter`.
Status WalkOwners(Session& session, OwnerVisitor visit, const std::string& filter = {},
                  bool omits_unshared_files = false);

// Compares only the locations of `selection`.
Result<SharedLocations> FindSharedLocationsInCluster(Session& session,
                                                     const LocationSelection& selection = {});

// Marks as shared each file that has a location of a shared file, and returns what `search` finds
// then. With the queue on, suspend the delivery first, and call CancelLocationsOfExistingFiles
// afterwards.
Result<SharedLocations> SearchAndMarkOwners(Session& session,
                                            absl::FunctionRef<Result<SharedLocations>()> search);

// Like SearchAndMarkOwners, but accepts the files that share a location of `selection` without any
// mark. If no file of `selection` is marked, it reads only the shared files, and sorts nothing.
Status MarkOwnersOfSharedLocations(Session& session, const LocationSelection& selection = {});

// The locations that both a garbage queue and a live or trashed file have.
struct QueuedLiveLocations {
  uint64_t count = 0;
  std::vector<std::pair<Location, std::string>> listed;  // The first of them, each with one path.
};

// Holds the backlog of `queues` in memory. Unless that is empty, reads the whole namespace.
Result<QueuedLiveLocations> FindQueuedLiveLocations(Session& session, const GarbageReplies& queues);

// Removes each location that `is_selected` accepts and that a live or trashed file has from the
// garbage queues, and prints their number. If a location is queued more than once, as after the
// deletes of two copies, keeps only its latest entry, so that it gets the whole delay. Holds the
// selected backlog in memory, and unless that is empty, reads the whole namespace. Suspend the
// delivery first.
Status CancelLocationsOfExistingFiles(Session& session,
                                      LocationPredicate is_selected = kIsAnyLocation,
                                      const QueueEnds& starts = {});

}  // namespace ridgeway
