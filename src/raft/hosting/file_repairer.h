#pragma once

#include <map>
#include <vector>

#include "raft/hosting/replica_directory.h"
#include "storage/file_check.h"

namespace ridgeway::raft {

// Repairs the log and the snapshots of a running host from its memory. A damaged snapshot is
// replaced. A damaged segment is never rewritten: each group stores what it has there in a snapshot
// or in a later segment, after which the log removes it like any obsolete one.
class FileRepairer {
 public:
  FileRepairer(HostContext& host, ReplicaDirectory& directory)
      : host_(host), directory_(directory) {}

  DamageRegistry& GetDamageRegistry() { return host_.log->GetDamageRegistry(); }

  // Returns a check of each file of the log, and of each snapshot. They must not outlive the host.
  std::vector<FileCheck> CreateFileChecks();

  // Takes the steps that need no snapshot, and returns the groups that wait for ApproveSnapshot.
  // Call it periodically while any file is damaged.
  std::vector<GroupId> AdvanceRepair();

  // Returns true if a snapshot that a repair may wait for has grown since the last call. The retry
  // of a failed write counts only beyond the size that it had reached.
  bool TakeSnapshotProgress();

  // The state of `group` in memory may replace its files.
  void ApproveSnapshot(GroupId group);

  // See Conditions::is_state_mismatched.
  void SetStateMismatched(GroupId group, bool is_mismatched);
  std::vector<GroupId> ListMismatchedGroups() const;

  // See ReplicaSnapshots::PinStateAt. Does nothing without a replica of `group`.
  void PinStateAt(GroupId group, LogIndex index, NodeId requester,
                  ReplicaSnapshots::PinCallback done);

 private:
  // Returns false unless the cache has the whole log of the group, and it fits into one commit.
  bool RewriteCachedEntries(const ReplicaState& state);

  HostContext& host_;
  ReplicaDirectory& directory_;

  struct SnapshotProgress {
    uint64_t snapshot_count = 0;
    uint64_t max_partial_bytes = 0;
  };
  std::map<GroupId, SnapshotProgress> snapshot_progress_;  // While any file is damaged.
};

}  // namespace ridgeway::raft
