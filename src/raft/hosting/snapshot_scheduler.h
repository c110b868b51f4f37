#pragma once

#include <optional>
#include <vector>

#include "raft/hosting/replica_directory.h"

namespace ridgeway::raft {

// Starts the due snapshots of a node's replicas, one at a time and in round-robin order. Nodes on
// one storage device also share a lock. Each tick renews the device lock, so a paused node loses
// it. An overdue snapshot waits for the lock only on a nearly full disk, and for a limited time.
class SnapshotScheduler {
 public:
  SnapshotScheduler(HostContext& host, ReplicaDirectory& directory)
      : host_(host), directory_(directory) {}

  // `pinning_groups` is the result of SharedLog::GetPinningGroups.
  void Tick(const std::vector<GroupId>& pinning_groups);

 private:
  // Returns false if no snapshot may start.
  bool StartNextSnapshot(const std::vector<GroupId>& pinning_groups);
  void RequireLockAfterBulkLoad(ReplicaSnapshots& writer);

  HostContext& host_;
  ReplicaDirectory& directory_;
  GroupId last_group_ = 0;
  // Set while a snapshot runs without the lock because of a bulk load: the last tick of that load.
  std::optional<TimePoint> bulk_load_time_;
  size_t locked_snapshot_count_ = 0;  // Since this node took the lock; 0 if it does not hold it.
  TimePoint wait_start_time_ = host_.loop.Now();  // When it last had the lock or free space.
};

}  // namespace ridgeway::raft
