#pragma once

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "raft/core/entry_log.h"
#include "raft/core/environment.h"
#include "raft/group_status.h"
#include "raft/options.h"

namespace ridgeway::raft {

// What a replica has on disk.
struct PersistentState {
  LogHardState hard_state;
  GroupMetadata metadata;
  LogPosition base;
  std::vector<LogEntry> entries;
  LogIndex last_omitted_index = 0;  // The commands up to here are committed, and have no data.
};

// Facts from outside the core. The owner keeps them current.
struct Conditions {
  LogIndex applied_index = 0;
  bool can_lead = true;  // The state machine is loaded, and the node is not stopping.
  bool needs_snapshot = false;
  // The digest of the state has differed from a peer's. The log is intact, so the replica votes and
  // acknowledges. It serves nothing, sends no snapshot, and leads only to pass its log on.
  bool is_state_mismatched = false;
  bool is_disk_stalled = false;
  bool is_disk_slow = false;
  bool is_disk_full = false;  // Its last space is for the entries that cannot commit without it.
  bool is_append_buffer_full = false;  // The owner drops appends until the stalled disk syncs.
  bool avoids_leadership = false;      // Clients cannot reach this node, or it lacks CPU time.
  bool has_local_fault = false;        // See Host::SetHasLocalFault.
  bool declines_transfers = false;     // Also if a full disk would delay the election.
  bool is_read_batch_open = false;     // More reads may join, so only retries are sent.
  bool is_append_batch_open = false;   // More proposals may join, so small appends wait.
  // Until this time no peer counts as unresponsive, since the local event loop itself was delayed.
  TimePoint suspicion_time;
  Duration round_trip{};     // Of the node's last read rounds. 0 if it has confirmed no read.
  Duration network_delay{};  // The highest of this node and the voters. See Host::SetLinkDelay.
};

// The last message of a peer with another history.
struct Conflict {
  uint64_t term = 0;
  TimePoint time;
};

inline EntryView ViewEntry(const LogEntry& entry) {
  return {entry.term, static_cast<EntryType>(entry.type), entry.data};
}

// The variables of the Raft paper, which the parts of Consensus share, and their persistence.
class ReplicaState {
 public:
  ReplicaState(NodeId self, GroupId group, const Options& options, Environment& environment,
               const PersistentState& persistent);

  const Membership& GetMembership() const { return log.GetLatestMembership().membership; }
  const std::vector<NodeId>& GetVoters() const { return GetMembership().voters; }
  bool IsVoter() const { return ContainsNode(GetVoters(), self); }
  bool IsDiskTrusted() const { return metadata.trusted_epoch == environment.GetDiskEpoch(); }
  // True from a change of the files' identity until the replica has recovered or is accepted.
  bool IsUnverifiedCopy() const { return environment.IsEpochOfOtherFiles(metadata.trusted_epoch); }
  bool CanReplicateLog() const;
  bool CanCampaign() const { return IsVoter() && CanReplicateLog(); }
  size_t GetApplyBacklogBytes() const;
  // Added to the timeouts for a leader and for a quorum, but not to that which detects a rollback.
  Duration GetCongestionAllowance() const { return 4 * conditions.network_delay; }
  bool IsBehindInApply() const {
    return GetApplyBacklogBytes() > options.max_candidate_backlog_bytes;
  }

  LogPosition GetCommittedPosition() const { return log.GetPosition(commit_index); }

  // True if a log that has the entry at `position` contradicts this replica's committed entries.
  bool ConflictsWith(LogPosition position) const;
  bool ConflictsWithAny(const std::vector<LogPosition>& positions) const;

  // See MembershipRecord. Requires base index <= `index` <= commit index.
  std::vector<LogPosition> ListTermBoundaries(LogIndex index,
                                              size_t max_count = kMaxTermBoundaryCount) const;

  // True if the leader of an earlier `leader_term` cannot have committed the entries that this
  // replica has up to `leader_commit_index`.
  bool ConflictsWithEarlierLeader(uint64_t leader_term, LogIndex leader_commit_index) const;

  bool HasDiverged() const { return metadata.divergence == Divergence::kDiverged; }

  // `peer` has another history in `peer_term`. That does not show which of the two is the fork.
  void RecordConflict(NodeId peer, uint64_t peer_term);

  // Required for discarding entries that no leader is known to have.
  bool MayDiscardEntries() const { return metadata.divergence == Divergence::kNone; }

  // Makes the next election skip the terms up to `last_term`, unless a leader lasts.
  void SkipTermsUpTo(uint64_t last_term);

  // A leader has all entries of this replica.
  void ClearSuspectedDivergence();

  // The membership at the commit index, with the newest position at which it is known to hold.
  MembershipRecord GetCommittedMembership() const;

  // The last position with the voters of the latest and of the committed membership, or the vote
  // floor while the log is behind it.
  KnownPosition GetNewestKnownPosition() const;

  // Each fills in the group and the term. The second waits until the hard state and the metadata
  // are durable, and drops the message if too many wait.
  void Send(NodeId peer, Message message);
  void SendWhenDurable(NodeId peer, Message message);

  // For a position that may become a vote floor, which no power loss may take out of every log.
  // Waits until the present entries are durable. `message` must have its group and term.
  void SendWhenEntriesDurable(NodeId peer, const Message& message);

  // Sends `message` as a datagram. A retry also goes over the connection, since datagrams may be
  // blocked.
  void SendReadMessage(NodeId peer, Message message, bool is_retry);

  // Requires `new_term` >= term. Forgets the leader.
  void BecomeFollower(uint64_t new_term);

  void AppendEntry(const EntryView& entry);
  void AdvanceCommitIndex(LogIndex index);

  void SaveHardState();
  void SaveCommitIndex();
  void SaveMetadata();
  bool IsHardStateDurable() const { return durable_sequence_ >= required_sequence_; }
  void HandleDurable(LogSequence sequence);

  // The time that an election or a transfer needs for its syncs, if all disks are as slow as the
  // local one. Zero if the usual timeouts cover that.
  Duration GetSyncAllowance() const;

  const NodeId self;
  const GroupId group;
  const Options& options;
  Environment& environment;

  Role role = Role::kFollower;
  uint64_t term;
  NodeId vote;
  NodeId leader = kNoNode;
  LogIndex commit_index;
  EntryLog log;
  GroupMetadata metadata;
  Conditions conditions;

  bool is_recovering = true;
  // A peer's messages of the recorded term are dropped. In another term it is compared anew, since
  // its replica may have been rebuilt.
  std::map<NodeId, Conflict> conflicts;
  // This replica supports no pre-vote up to this term, unless a leader lasts until the expiry.
  uint64_t last_skipped_term = 0;
  TimePoint term_skip_expiry;
  NodeId last_contact;  // The last leader or candidate that addressed this replica.
  uint64_t election_count = 0;
  uint64_t read_round_count = 0;

 private:
  struct HeldMessage {
    LogSequence sequence = 0;
    NodeId peer = kNoNode;
    Message message;
    std::string payload;  // Replaces that of `message`.
  };

  void WriteCommitIndex();
  void SampleWrite(LogSequence sequence);
  void SendAfterWrite(LogSequence sequence, NodeId peer, const Message& message);

  LogSequence required_sequence_ = 0;
  LogSequence entry_sequence_ = 0;
  LogSequence durable_sequence_ = 0;
  LogSequence sampled_sequence_ = 0;  // 0 unless a write is being timed.
  TimePoint sample_start_time_;
  std::array<Duration, 2> write_latencies_{};  // One slow write is only a stall.
  LogIndex saved_commit_index_ = 0;
  std::deque<HeldMessage> held_messages_;
};

}  // namespace ridgeway::raft
