#pragma once

#include <vector>

#include "raft/hosting/replica_directory.h"

namespace ridgeway::raft {

// Starts the due snapshots of a node's replicas, one at a time and in round-robin order. Nodes on
// one storage device also take turns, except for an overdue snapshot: the node that holds the
// device lock may be paused.
class SnapshotScheduler {
 public:
  SnapshotScheduler(FileSystem& file_system, ReplicaDirectory& directory)
      : file_system_(file_system), directory_(directory) {}

  // `pinning_groups` is the result of SharedLog::GetPinningGroups.
  void Tick(const std::vector<GroupId>& pinning_groups);

 private:
  FileSystem& file_system_;
  ReplicaDirectory& directory_;
  GroupId last_group_ = 0;
  bool has_device_lock_ = false;
};

}  // namespace ridgeway::raft
