#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "admin/garbage/location_counter.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

// The search for locations that have several owners, which the garbage queue would free while a
// file still has them. A location all of whose owners are marked as shared does not count.
namespace ridgeway {

struct SharedLocation {
  Location location;
  uint64_t owner_count = 0;
  std::vector<std::string> paths;  // Sorted. See SharingLimits.
};

struct SharedLocations {
  uint64_t count = 0;
  std::vector<SharedLocation> listed;  // The first of them, by server and object.
  // All of them that also have a marked owner, in that order. Marking the others resolves these.
  std::vector<Location> partly_marked;

  bool empty() const { return count == 0; }

  // Returns true if `listed` has every location and every path.
  bool IsComplete() const;
};

struct SharingLimits {
  size_t listed_location_count = 100;
  size_t additional_path_count = 100;   // In all, besides two for each listed location.
  size_t run_length = size_t{1} << 23;  // See LocationCounter. 104 MiB.
};

// Receives the file `name` of the directory with the path `directory`. An error ends the walk.
using OwnerVisitor = absl::FunctionRef<Status(std::string_view directory, std::string_view name,
                                              std::span<const Location> locations, bool is_marked)>;

// Visits each file of one consistent state once.
using OwnerWalker = absl::FunctionRef<Status(OwnerVisitor)>;

struct OwnerCounts {
  SharedLocations shared;
  SharedLocations queued;  // Those that both a file and a queue entry have.
};

// Adds the files to `counter`, which may have queue entries. A file that repeats a location is one
// owner. Leaves the paths empty.
Result<OwnerCounts> CountOwners(OwnerWalker walk_owners, const SharingLimits& limits,
                                LocationCounter& counter);

// Calls `walk_owners` unless `shared` is empty. It may skip the files without a listed location.
Status AddOwnerPaths(OwnerWalker walk_owners, const SharingLimits& limits, SharedLocations& shared);

// Calls CountOwners and AddOwnerPaths.
Result<SharedLocations> FindSharedLocations(OwnerWalker walk_owners,
                                            const SharingLimits& limits = {});

// Quotes `path`. For a file in the trash, returns its former path and the id of its tree.
std::string DescribeOwner(std::string_view path);

// Returns a line for each listed location, and one with the number of the others.
std::vector<std::string> DescribeSharedLocations(const SharedLocations& shared);

// Succeeds if `shared` is empty. Otherwise fails with exists, `advice` and the paths.
Status CheckNoLocationIsShared(const SharedLocations& shared, std::string_view advice);

}  // namespace ridgeway
