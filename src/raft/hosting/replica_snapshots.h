#pragma once

#include <map>
#include <optional>
#include <set>

#include "raft/core/consensus.h"
#include "raft/hosting/host_context.h"
#include "raft/hosting/log_replayer.h"
#include "raft/snapshot/snapshot_sender.h"
#include "raft/snapshot/snapshot_store.h"
#include "storage/file_check.h"

namespace ridgeway::raft {

// Ties the snapshots of one replica to its log and its state machine: when to take one, when to
// compact the log, and what a loaded, received or damaged snapshot means. After a restart it also
// replays the committed entries that follow the snapshot.
//
// A follower whose state has outgrown its node is suspended: it stores and acknowledges entries
// without applying them, until it has the memory to replay them or a snapshot fits. If its log
// blocks all elections, it leads until a majority has that log, and serves nothing meanwhile.
class ReplicaSnapshots final : private SnapshotStore::Handler {
 public:
  // Runs `on_changed` after each change to the consensus state.
  ReplicaSnapshots(HostContext& host, Consensus& consensus, StateMachine& state_machine,
                   Task on_changed);

  // False until the state machine has the snapshot, and the later entries that are only on disk.
  bool HasState() const { return HasSnapshotState() && !HasEntriesToReplay(); }

  bool IsLoading() const { return store_.IsLoading() || (HasSnapshotState() && !HasState()); }
  bool IsSuspended() const { return is_suspended_; }
  bool MustReplicateLog() const;  // It is suspended, and must campaign nevertheless.
  bool HasMemoryToApply() const;
  bool IsWriting() const { return store_.IsWriting(); }
  uint64_t GetStateBytes() const { return state_machine_.EstimateSnapshotBytes(); }

  // The size of the state, or of the one that is being received or loaded if that is larger.
  uint64_t GetReservedBytes() const;

  // See GroupStatus.
  uint64_t GetRefusedStateBytes() const;
  uint64_t GetReplayExcessBytes() const;

  uint64_t GetSnapshotCount() const { return snapshot_count_; }

  // The disk space that the next snapshot takes beyond the present files.
  struct RequiredSpace {
    uint64_t permanent_bytes = 0;
    uint64_t temporary_bytes = 0;  // Freed when the new file replaces the old one.
  };
  RequiredSpace GetRequiredSpace() const;

  void Load(BackgroundExecutor executor);
  void RemoveFile();

  // Passes `entry`, to which the applied index has just advanced, to the state machine.
  void ApplyEntry(const EntryView& entry);

  // Runs `done` with the state and the term at `index`: inside this call, when that entry is
  // applied, or never if the replica skips it. Cancels the earlier call for `requester`.
  using PinCallback = absl::AnyInvocable<void(uint64_t term, std::unique_ptr<SnapshotSource>)>;
  void PinStateAt(LogIndex index, NodeId requester, PinCallback done);

  // Returns a check that the file is the one that this replica has stored, or that none exists if
  // it has stored none. Returns nothing while the file is being loaded or is known to be damaged.
  std::optional<FileCheck> CreateFileCheck();
  uint64_t GetPartialBytes() const { return store_.GetPartialBytes(); }

  // True if a snapshot could start now, and would replace a damaged file or, if the group
  // `pins_damage` in the log, free some of its entries. ApproveRepair makes it overdue.
  bool AwaitsRepairApproval(bool pins_damage) const;
  void ApproveRepair() { is_repair_approved_ = true; }
  bool IsRepairApproved() const { return is_repair_approved_; }

  // Discards the entries that the last written snapshot covers. Returns false if that was done.
  bool CompactLog();

  // A snapshot is due if the state has shrunk or the log has grown enough, and earlier on an idle
  // node. It is overdue at a multiple of that size, if the group `is_pinning` the shared log, or if
  // the disk is nearly full and the state has shrunk.
  enum class Urgency : uint8_t { kNone, kDue, kOverdue };
  Urgency GetWriteUrgency(bool is_pinning) const;

  // Requires an urgency other than kNone.
  void StartWrite();

  // Requires IsWriting.
  void CancelWrite() { store_.CancelJob(); }

  void Tick(bool is_pinning);

  // Starts a transfer, unless this leader's log continues one that an earlier term has started.
  void SendTo(NodeId peer);
  bool IsSending() const { return !senders_.empty(); }

  // A transfer whose header was acknowledged outlives its term and its sender's leadership. Cancels
  // the others when either ends, and those to nodes that have left the group or stopped replying.
  void CancelObsoleteTransfers();

  // Accepts kSnapshotRequest, kSnapshotBlock and kSnapshotReply.
  void HandleMessage(NodeId sender, const Message& message);

 private:
  void OnSnapshotLoaded(const Status& status, SnapshotImage& image) override;
  std::unique_ptr<SnapshotLoader> CreateReceptionLoader() override;
  void OnSnapshotWritten(const SnapshotHeader& header) override;
  Status OnSnapshotReceived(SnapshotImage& image) override;
  void OnSnapshotFailed(const Status& error) override;
  void SendSnapshotReply(NodeId peer, const Message& reply) override;

  bool HasSnapshotState() const { return !store_.IsLoading() && !state_.conditions.needs_snapshot; }
  bool HasEntriesToReplay() const {
    return state_.conditions.applied_index + 1 < state_.log.GetCache().GetFirstIndex();
  }
  bool CanWrite() const;
  void MarkFileDamaged(const Status& cause);
  void SetIntactFile(const SnapshotHeader& header);
  void RunDuePins();
  bool ReplaySlice();
  void OnEntriesRead(const Status& status, LogIndex first_index);

  bool MustStopGrowing() const;
  bool IsReplayRequired() const;  // No other replica can lead with its state.
  void ReportBlockedReplay();
  void UpdateSuspension();
  void LimitSuspendedLeadership();

  bool IsTransferObsolete(NodeId peer, const SnapshotSender& sender);
  LogPosition GetRequiredPosition(NodeId peer);
  void HandleBlock(NodeId sender, const Message& block);
  void HandleOffer(NodeId sender, const Message& offer);
  bool ShouldKeepReception(NodeId sender, const Message& offer) const;
  void RequestSnapshotIfDue();
  void HandleRequest(NodeId sender, const Message& request);

  bool HasMemoryForState(uint64_t state_bytes) const;
  bool ShouldDelayCompaction(bool is_pinning);
  void ReloadState(const SnapshotHeader& header);
  double GetLogFillRatio(double allowed_bytes) const;
  SnapshotHeader DescribeAppliedState() const;
  Status Install(SnapshotImage& image);
  void HandleLoadFailure(const Status& error);
  void SendBulk(NodeId peer, Message message);
  void RestartLogCount(uint64_t log_bytes = 0);

  HostContext& host_;
  Consensus& consensus_;
  const ReplicaState& state_;
  StateMachine& state_machine_;
  Task on_changed_;
  SnapshotStore store_;
  LogReplayer replayer_;
  Job replay_job_;
  std::map<NodeId, SnapshotSender> senders_;
  uint64_t refused_state_bytes_ = 0;
  TimePoint last_offer_time_;
  // At the last call of CancelObsoleteTransfers.
  uint64_t sending_term_ = 0;
  NodeId sending_leader_ = kNoNode;
  Duration faulty_time_{};  // The ticks for which this follower's node has avoided leaderships.
  TimePoint request_time_;  // When a snapshot was last requested, or was expected without that.
  size_t request_count_ = 0;
  int stall_timeout_factor_ = 1;  // Doubles with each request during a stalled reception.
  std::optional<SnapshotHeader> file_header_;  // Of an intact file.
  std::set<NodeId> file_recipients_;           // Their last transfer pinned too much memory.

  bool is_file_damaged_ = false;
  bool is_file_unloadable_ = false;  // The damaged file exists, and no further read can succeed.
  bool is_repair_approved_ = false;

  struct PendingPin {
    LogIndex index = 0;
    PinCallback done;
  };
  std::map<NodeId, PendingPin> pending_pins_;

  bool is_suspended_ = false;
  bool is_blocked_replay_reported_ = false;
  // Sums of ticks, so that a pause of the process does not count.
  Duration shortage_time_{};
  Duration leaderless_time_{};
  Duration stalled_time_{};  // Since a follower of this suspended leader last made progress.
  LogIndex match_index_sum_ = 0;
  TimePoint peer_contact_expiry_;
  TimePoint next_replication_time_;  // Until then, MustReplicateLog is false.

  uint64_t log_bytes_ = 0;           // Applied since the last snapshot.
  uint64_t pinned_log_bytes_ = 0;    // The part that the snapshot being written covers.
  uint64_t saved_state_bytes_ = 0;   // EstimateSnapshotBytes at the last snapshot.
  uint64_t pinned_state_bytes_ = 0;  // The same for the snapshot that is being written.
  // The maxima since each of these two snapshots.
  uint64_t peak_state_bytes_ = 0;
  uint64_t pinned_peak_bytes_ = 0;
  double threshold_factor_ = 1;
  TimePoint write_start_time_;
  TimePoint next_write_time_;
  uint64_t snapshot_count_ = 0;

  // A written snapshot whose entries stay in the log while a follower catches up on them.
  std::optional<SnapshotHeader> pending_base_;
  TimePoint compaction_deadline_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::raft
