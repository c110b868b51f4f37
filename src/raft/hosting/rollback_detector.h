#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "base/coding.h"
#include "raft/hosting/superseded_boots.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// How far a node's disk has advanced. Every packet starts with its sender's version, so a peer that
// has received a vote or an acknowledgement has also witnessed the sync behind it. Both positions
// are 0 until the disk has a record of the boot.
struct DiskVersion {
  uint64_t boot_nonce = 0;     // The wall time of the boot, and then random bits.
  uint64_t position = 0;       // SharedLog::GetSyncedPosition.
  uint64_t data_position = 0;  // The position of the last commit with a write of a group.
};

inline constexpr size_t kMaxDiskVersionBytes = sizeof(uint64_t) + 2 * kMaxVarintBytes;

void AppendDiskVersion(const DiskVersion& disk_version, std::string& output);
DiskVersion ReadDiskVersion(ByteReader& reader);

// Detects that a disk has gone back in time. A witness keeps *evidence*: the position that each
// boot of a peer has reached. The peer compares that with the *history* on its own disk: the
// position at which each of its boots ended. These and the SupersededBoots are the node
// metadata of the shared log.
class RollbackDetector {
 public:
  RollbackDetector(EventLoop& loop, SharedLog& log, NodeId node)
      : loop_(loop), log_(log), node_(node) {}

  // Required first. Does not write.
  Status Restore(const RecoveredLog& recovered);

  // Writes the metadata. Required before any other write of a boot.
  void Save();

  // Writes new evidence: that of a new boot at once, and other within a second if there is space.
  void SaveIfDue(bool is_stopping);

  // Requires each call of SharedLog::Handler::OnLogDurable.
  void HandleDurable(GroupId group, LogSequence sequence);

  DiskVersion GetOwnDiskVersion() const;

  // Changes when the log's files are copied, and when a rollback is recorded.
  uint64_t GetEpoch() const { return identity_hash_ + rollback_count_; }

  // The epoch in which the log was created. Only in that one is the absence of a group proof that
  // this node has never hosted it.
  uint64_t GetFirstEpoch() const { return first_epoch_; }

  // The epoch of the present files before their first recorded rollback.
  uint64_t GetBaseEpoch() const { return identity_hash_; }

  // An epoch of the present files that is never the current one.
  uint64_t GetUntrustedEpoch() const { return identity_hash_ - 1; }

  // See Environment::IsEpochOfOtherFiles.
  bool IsEpochOfOtherFiles(uint64_t epoch) const {
    return GetEpoch() - epoch > rollback_count_ + 1;
  }

  // Takes the log to have been created in the present files. Requires a Save.
  void AcceptCopy() { first_epoch_ = GetBaseEpoch(); }

  void RecordDiskVersion(NodeId peer, const DiskVersion& disk_version);

  // Encodes the boots of `peer` other than the one of `disk_version`. Empty if there are none.
  std::string EncodeEvidence(NodeId peer, const DiskVersion& disk_version) const;

  // As EncodeEvidence, but also empty if the last result that was not empty is recent.
  std::string TakeDueEvidence(NodeId peer, const DiskVersion& disk_version);

  // Compares a peer's `evidence` with the history. If it shows a rollback, changes the epoch and
  // returns true, once for each boot.
  bool CheckEvidence(std::string_view evidence);

  bool ShowsRollback(std::string_view evidence) const;

  // Requires CheckEvidence. Supersedes the boots by which `evidence` shows a rollback, so that it
  // shows none until the next rollback. Returns false if there are none.
  bool SupersedeBoots(std::string_view evidence);

  // True if SupersedeBoots has superseded a boot of `evidence` in this boot, and left none.
  bool HasSupersededBoots(std::string_view evidence) const;

  NodeId GetHighestPeer() const { return peers_.empty() ? kNoNode : peers_.rbegin()->first; }

  const SupersededBoots& GetSupersededBoots() const { return superseded_boots_; }

  // If `encoding` shows that another process has continued from a copy of this disk, changes the
  // epoch and returns true, like CheckEvidence.
  bool MergeSupersededBoots(std::string_view encoding);

  // True if each boot that this node knows of a peer, and each superseded one, is durable.
  bool AreBootsDurable() const {
    return !has_unsaved_boots_ && durable_sequence_ >= known_boots_sequence_;
  }

  // Stores that a replica has trusted the disk in this boot without a reply from `peer`.
  void RecordAbsentPeer(NodeId peer);

  // True if this boot has detected a rollback after which a replica had trusted the disk, without
  // `peer` or any peer. These compare wall times, so no vote may depend on them.
  bool HasResumedWithout(NodeId peer) const;
  bool HasResumedFromOldDisk() const;

  // True if the record of this boot and all effects of a peer's evidence are durable.
  bool IsHistoryDurable() const {
    return is_boot_recorded_ && durable_sequence_ >= history_sequence_;
  }

  // Drops `evidence`, which `peer` has checked durably in the boot of `disk_version`.
  void DropEvidence(NodeId peer, const DiskVersion& disk_version, std::string_view evidence);

 private:
  struct Boot {
    uint64_t nonce = 0;
    uint64_t position = 0;

    bool operator==(const Boot&) const = default;
  };

  struct Peer {
    std::vector<Boot> boots;         // The newest, and those that the peer has not checked.
    uint64_t absent_boot_nonce = 0;  // Of the last local boot that called RecordAbsentPeer.
    TimePoint next_send_time;
  };

  static void AppendBoot(const Boot& boot, std::string& output);
  static std::string EncodeBoots(const std::vector<Boot>& boots);
  static std::vector<Boot> DecodeBoots(std::string_view bytes);

  void RestoreFirstFormat(ByteReader& reader, const RecoveredLog& recovered);
  void RestoreBoots(ByteReader& reader, const RecoveredLog& recovered);
  bool ShowsRollback(const Boot& witnessed) const;
  bool RecordRollback();  // Returns false if this boot has already recorded one.
  void AddToHistory(const Boot& boot);
  Peer& FindOrAddPeer(NodeId peer);

  EventLoop& loop_;
  SharedLog& log_;
  const NodeId node_;
  uint64_t rollback_count_ = 0;
  uint64_t identity_hash_ = 0;
  uint64_t first_epoch_ = 0;
  uint64_t epoch_boot_nonce_ = 0;  // Of the boot that began the epoch in which this one started.
  bool has_detected_rollback_ = false;
  // Of the first boot in that epoch that the detected rollback has undone, in whole or in part.
  uint64_t lost_boot_nonce_ = UINT64_MAX;

  uint64_t boot_nonce_ = 0;
  uint64_t boot_count_ = 0;
  uint64_t data_position_ = 0;
  // Set by the first packet from a peer, so that restarts in isolation do not fill the history.
  bool is_boot_recorded_ = false;
  std::vector<Boot> history_;  // Oldest first, without this boot.

  absl::btree_map<NodeId, Peer> peers_;
  SupersededBoots superseded_boots_;
  std::vector<uint64_t> superseded_nonces_;  // By SupersedeBoots in this boot.
  bool has_unsaved_boots_ = false;
  bool has_unsaved_positions_ = false;
  TimePoint save_time_;

  LogSequence save_sequence_ = 0;         // Of the last Save.
  LogSequence boot_sequence_ = 0;         // Of the first one with `is_boot_recorded_`.
  LogSequence history_sequence_ = 0;      // Of that one, or of the last one for a rollback.
  LogSequence known_boots_sequence_ = 0;  // Of the last one with `has_unsaved_boots_`.
  LogSequence durable_sequence_ = 0;
};

}  // namespace ridgeway::raft
