#pragma once

#include <memory>

#include "raft/core/consensus.h"
#include "raft/hosting/replica_environment.h"
#include "raft/hosting/replica_snapshots.h"

namespace ridgeway::raft {

// Drives one Consensus and its state machine on the event loop of a host.
class HostedReplica final : public Group, private ReplicaEnvironment {
 public:
  // Asks the host's handler for the state machine.
  HostedReplica(HostContext& host, GroupId id, const PersistentState& persistent);

  const ReplicaState& GetState() const { return consensus_.GetState(); }
  ReplicaSnapshots& GetSnapshots() { return snapshots_; }
  const ReplicaSnapshots& GetSnapshots() const { return snapshots_; }
  GroupStatus GetStatus() const;
  TimePoint GetDeadline() const { return consensus_.GetDeadline(); }
  Duration GetReadRoundTrip() const { return consensus_.GetReadRoundTrip(); }

  // Schedules a flush, which sees the effects of the caller's use of the result.
  Consensus& UpdateConsensus();

  // Required before each message that a packet of `sender` has for this group.
  void RecordPeerBoot(NodeId sender, uint64_t boot_nonce);

  void HandleMessage(NodeId sender, const Message& message);
  void Tick(bool is_pinning);

  // Applies entries for one time slice, reports to the state machine and sends what is due. Returns
  // the time of the next flush, unless an input comes first.
  TimePoint Flush();

  // Starts the confirmation of the reads since the last call. The result is that of Flush.
  TimePoint StartReads();

  // Collects and sends the proposals since the last call. The result is that of Flush.
  TimePoint SendProposals();

  // Ends any leadership and removes the snapshot file. The destruction of the replica follows.
  void Retire();

  bool IsLeader() const override { return leading_term_ != 0; }
  NodeId GetLeader() const override { return GetState().leader; }
  uint64_t GetTerm() const override { return GetState().term; }
  LogIndex GetAppliedIndex() const override { return GetState().conditions.applied_index; }
  const Membership& GetMembership() const override { return committed_membership_; }
  std::vector<LogPosition> GetHistory() const override;
  Status Propose(std::string_view command, ProposalPriority priority) override;
  void OpenProposalBatch() override;
  size_t GetUnappliedBytes() const override;
  std::vector<std::string_view> ListUncommittedCommands(LogIndex end_index) const override;
  LogIndex GetIndexOnAllVoters() const override;
  ReadTicket RequestRead() override;
  void StepTowardVoters(const std::vector<NodeId>& voters, const FailureDomains& domains) override;
  void TransferLeadership(NodeId target) override;
  void AvoidLeadership(Duration duration) override;

 private:
  void LoadEntries(NodeId peer, LogIndex first_index, LogIndex last_index) override;
  void SendSnapshot(NodeId peer) override { snapshots_.SendTo(peer); }

  Leader* FindStartedLeader();
  bool HasUsableState() const;
  bool AffectsOnlyReads(NodeId sender, const Message& message) const;
  size_t GetStalledBytes() const;
  bool IsAppendBufferFull() const;
  void UpdateConditions();
  bool CanApply() const;
  bool ApplySlice();
  void ReportLeadership();
  std::vector<std::string_view> ListCommands(LogIndex first_index, LogIndex end_index) const;
  void ReportReads();
  void ReportBlockedCopy();
  void ReportDivergence();
  void ReportGroupChange();

  Consensus consensus_;
  Membership committed_membership_;
  uint64_t leading_term_ = 0;
  TimePoint avoids_leadership_until_;
  TimePoint first_decline_time_;  // Of the latest period in which it has declined transfers.
  TimePoint last_decline_time_;
  NodeId reported_leader_ = kNoNode;
  bool is_flush_scheduled_ = false;
  bool is_blocked_copy_reported_ = false;
  bool is_divergence_reported_ = false;

  StateMachine& state_machine_;
  ReplicaSnapshots snapshots_;
  Job apply_job_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::raft
