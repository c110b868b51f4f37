#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "base/coding.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// How far a node's disk has advanced. Every packet starts with its sender's version, so a peer that
// has received a vote or an acknowledgement has also witnessed the sync behind it.
struct DiskVersion {
  uint64_t boot_nonce = 0;
  uint64_t boot_count = 0;
  uint64_t rollback_count = 0;  // The rollbacks that the node knew of when it booted.
  uint64_t boot_position = 0;   // SharedLog::GetSyncedPosition at the boot, and now.
  uint64_t position = 0;
};

void AppendDiskVersion(const DiskVersion& disk_version, std::string& output);
DiskVersion ReadDiskVersion(ByteReader& reader);

// Keeps the evidence that a disk has gone back in time: for this node, and for its
// peers. The evidence is the node metadata of the shared log.
class RollbackDetector {
 public:
  RollbackDetector(EventLoop& loop, SharedLog& log) : loop_(loop), log_(log) {}

  // Required first. Does not write.
  Status Restore(const RecoveredLog& recovered);

  DiskVersion GetOwnDiskVersion() const;

  // Changes when the log's files are copied, and when a rollback is recorded.
  uint64_t GetEpoch() const;

  // The epoch in which the log was created. Only in that one is the absence of a group proof that
  // this node has never hosted it.
  uint64_t GetFirstEpoch() const { return first_epoch_; }

  // Changes the epoch and returns true, once for each boot.
  bool RecordOwnRollback();

  void RecordDiskVersion(NodeId peer, const DiskVersion& disk_version);

  // True if `peer` booted from a state earlier than one that it has reported.
  bool HasRolledBack(NodeId peer, const DiskVersion& disk_version) const;

  // Writes new boots at once, and new positions about once a second.
  void SaveIfDue();

 private:
  struct Peer {
    // The newest version of each of the last few boots, whose packets may arrive interleaved.
    std::vector<DiskVersion> boots;
    uint64_t unsaved_commit_count = 0;
  };

  void Save();

  EventLoop& loop_;
  SharedLog& log_;
  DiskVersion boot_disk_version_;
  uint64_t rollback_count_ = 0;
  uint64_t identity_hash_ = 0;
  uint64_t first_epoch_ = 0;

  absl::btree_map<NodeId, Peer> peers_;
  bool is_save_urgent_ = false;
  bool has_unsaved_positions_ = false;
  TimePoint save_time_;
};

}  // namespace ridgeway::raft
