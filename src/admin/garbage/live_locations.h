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
// mark. If no file of `selection` is marked, it reads only the shared files, and counts nothing.
Status MarkOwnersOfSharedLocations(Session& session, const LocationSelection& selection = {});

// Finds the queued locations of live and trashed files and, if the queue is on, the shared ones. A
// listed queued location has a path. Reads the whole namespace, unless the queue is off and empty.
Result<OwnerCounts> FindLocationConflicts(Session& session);

// Removes each location that `is_selected` accepts and that a live or trashed file has from the
// garbage queues, and prints their number. If a location is queued more than once, as after the
// deletes of two copies, keeps only its latest entry, so that it gets the whole delay. Holds the
// selected backlog in memory, and unless that is empty, reads the whole namespace. Suspend the
// delivery first.
Status CancelLocationsOfExistingFiles(Session& session,
                                      LocationPredicate is_selected = kIsAnyLocation,
                                      const QueueEnds& starts = {});

}  // namespace ridgeway
