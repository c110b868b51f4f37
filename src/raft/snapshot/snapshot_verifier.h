#pragma once

#include <memory>

#include "raft/snapshot/snapshot_header.h"
#include "storage/snapshot_file.h"

namespace ridgeway::raft {

// Reads the snapshot file of a running replica, which may replace it between two steps.
class SnapshotVerifier {
 public:
  // The file must cover the log up to `min_index`.
  SnapshotVerifier(FileSystem& file_system, uint64_t cluster_id, GroupId group, LogIndex min_index,
                   LogPosition expected_position)
      : file_system_(file_system),
        cluster_id_(cluster_id),
        group_(group),
        min_index_(min_index),
        expected_position_(expected_position) {}

  // See FileCheck::run_step. Fails with exists if the file is intact, but has another position than
  // `expected_position`.
  Result<bool> VerifyNextBlocks();

 private:
  Status OpenReader();

  FileSystem& file_system_;
  uint64_t cluster_id_;
  GroupId group_;
  LogIndex min_index_;
  LogPosition expected_position_;
  bool has_expected_position_ = false;
  std::unique_ptr<SnapshotReader> reader_;
  FileIdentity identity_;  // Of the file of `reader_`.
};

// The FileCheck::run_step of a replica that has stored no snapshot. Fails with exists if `group`
// has a snapshot file, which the next start would load.
Result<bool> VerifyNoSnapshotExists(FileSystem& file_system, GroupId group);

}  // namespace ridgeway::raft
