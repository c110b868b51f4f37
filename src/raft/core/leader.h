#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "raft/core/read_rounds.h"
#include "raft/core/replicator.h"

namespace ridgeway::raft {

// The leadership of one term: proposals, commitment, membership changes and the handover.
class Leader {
 public:
  // Appends the first entry of the term.
  Leader(ReplicaState& state, ReadQueue& local_reads);

  uint64_t GetTerm() const { return term_start_.term; }
  LogIndex GetTermStartIndex() const { return term_start_.index; }
  Replicator& GetReplicator() { return replicator_; }
  ReadRounds& GetReadRounds() { return read_rounds_; }
  const ReadRounds& GetReadRounds() const { return read_rounds_; }
  TimePoint GetDeadline() const { return read_rounds_.GetDeadline(); }

  // The size of the proposals that wait for the outcome of a transfer.
  size_t GetHeldBytes() const { return held_commands_.size(); }

  LogIndex GetIndexOnAllVoters() const;

  // The voters that are silent or recovering, or lack entries that committed an election timeout
  // ago.
  std::vector<NodeId> ListLaggingVoters() const;

  // These three have the contracts of Group.
  void Propose(std::string_view command);
  void StepTowardVoters(const std::vector<NodeId>& voters, const FailureDomains& domains);
  void TransferLeadership(NodeId target);

  // Precedes each message of `sender`. Returns false if this leader must step down.
  bool RecordPeerBoot(NodeId sender, uint64_t boot_nonce);

  void HandleAppendReply(NodeId sender, const Message& reply);
  void HandlePeerDisconnected(NodeId peer);
  void AdvanceCommitIndex();

  // Schedules the heartbeats. Returns false if this leader must step down.
  bool Tick();

  void Flush();

 private:
  bool DetectPossibleRollback(TimePoint now);
  bool MayRestartHideTerm(TimePoint now) const;
  TimePoint GetContactTime(NodeId voter, TimePoint now);
  TimePoint GetQuorumTime(TimePoint now);
  bool HasRecentQuorum(TimePoint now);
  bool IsCurrent(NodeId node);
  bool IsTransferTarget(const Progress& follower) const;
  const Progress* FindBestTransferTarget() const;
  void AdvanceTransfer();
  void NotifyRemovedMember();

  ReplicaState& state_;
  const LogPosition term_start_;
  Replicator replicator_;
  ReadRounds read_rounds_;

  // The commit index at the last two ticks. A follower that has the older one is current.
  LogIndex tick_commit_index_ = 0;
  LogIndex current_threshold_index_ = 0;

  // The same for two ticks that are an election timeout apart, which tolerates a slow sync.
  LogIndex period_commit_index_ = term_start_.index;
  LogIndex lag_threshold_index_ = term_start_.index;
  TimePoint period_start_time_;

  NodeId removed_member_ = kNoNode;  // Is notified once its removal has committed.

  TimePoint last_tick_time_ = state_.environment.Now();
  TimePoint outage_expiry_;   // Until then, a pause or a loss of the quorum counts as recent.
  TimePoint restart_expiry_;  // Until then, a new boot of a follower counts as recent.
  bool has_recovering_voter_ = false;  // One has replied since the last tick.

  TimePoint start_time_;     // No earlier than the initial Progress::quorum_time.
  bool must_leave_ = false;  // During the choice of a target for the leader's own removal.
  NodeId transfer_target_ = kNoNode;
  TimePoint transfer_deadline_;
  bool is_timeout_now_sent_ = false;
  Duration catch_up_allowance_{};  // Grows with each transfer whose target catches up too late.
  std::string held_commands_;      // Each with a length prefix.
};

}  // namespace ridgeway::raft
