#pragma once

#include <set>
#include <string>

#include "admin/garbage/garbage_control.h"
#include "admin/garbage/shared_locations.h"
#include "recovery/freed_files.h"

namespace ridgeway {

// The files that a recovery has brought back, and that no longer own their data.
struct LocationConflicts {
  std::set<std::string> freed_paths;  // A collector has, or may have, received a location.
  SharedLocations shared;             // On any shard.
  bool is_queue_enabled = false;      // Otherwise files may share locations.
  // The queue was ever on, and a file has a location.
  bool has_collectable_locations = false;
};

// Keeps a garbage collector from freeing live data after a recovery. A recovered shard may have a
// file that another shard has deleted, or may queue a location that another shard's file has.
class RecoveryGuard {
 public:
  explicit RecoveryGuard(Session& session) : session_(session) {}

  // On all shards that serve. An offline shard suspends its own delivery.
  Status SuspendDelivery();

  // Returns true if an interrupted recovery has left any shard suspended.
  Result<bool> IsDeliverySuspended();

  // The remaining methods require that every shard serves. They may read the whole namespace.
  // If the queue was never enabled, only a recovery that `follows_dispute` lists shared locations.
  Result<LocationConflicts> FindLocationConflicts(const recovery::FreedLocations& freed,
                                                  bool follows_dispute = false);

  // For `recovered_shards` whose logs do not mark their uncertain writes. Removes each location
  // that such a write may have queued: on those shards all that were not yet deliverable, and on
  // the others all since SuspendDelivery. Prints their number.
  Status CancelUncertainLocations(const std::set<ShardId>& recovered_shards);

  // Removes the locations of all files from all queues first.
  Status ResumeDelivery();

 private:
  Result<std::set<ShardId>> ListUnavailableShards();

  Session& session_;
};

}  // namespace ridgeway
