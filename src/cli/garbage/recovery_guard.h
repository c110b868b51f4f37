#pragma once

#include <set>
#include <vector>

#include "cli/garbage/garbage_control.h"

namespace ridgeway {

// Keeps a garbage collector from freeing the data of a file that a recovery brings back. Such a
// file had moved from the recovered shard to another, which has deleted it and queued its
// locations.
class RecoveryGuard {
 public:
  explicit RecoveryGuard(Session& session) : session_(session) {}

  // On all shards that serve. An offline shard suspends its own delivery.
  Status SuspendDelivery();

  // Returns true if an interrupted recovery has left any shard suspended.
  Result<bool> IsDeliverySuspended();

  // Reads the locations of the files of `shards`, unless the queue was never enabled.
  Status CollectLiveLocations(const std::set<ShardId>& shards);

  // Removes those locations from all queues first. Requires that every shard serves.
  Status ResumeDelivery();

 private:
  Result<std::set<ShardId>> ListUnavailableShards();

  Session& session_;
  std::vector<std::pair<uint64_t, uint32_t>> live_locations_;  // Sorted; the object and the server.
};

}  // namespace ridgeway
