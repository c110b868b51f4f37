#include "raft/hosting/hosted_replica.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/coverage.h"
#include "base/errors.h"
#include "raft/copy_advice.h"

namespace ridgeway::raft {
namespace {

// See GroupStatus::declines_leadership.
constexpr Duration kLastingDeclineDuration = 10s;
constexpr Duration kMaxDeclineGap = 3s;

}  // namespace

HostedReplica::HostedReplica(HostContext& host, GroupId id, const PersistentState& persistent)
    : ReplicaEnvironment(host, id),
      consensus_(host.node, id, host.options, *this, persistent),
      state_machine_(host.handler.CreateStateMachine(id, *this)),
      snapshots_(host, consensus_, state_machine_, [this] { UpdateConsensus(); }),
      apply_job_(host.loop.GetScheduler(), WorkClass::kApply, id, [this] { return ApplySlice(); }) {
  UpdateConsensus();
}

GroupStatus HostedReplica::GetStatus() const {
  const ReplicaState& state = GetState();
  const Leader* leader = consensus_.GetLeader();
  const auto conflicting_peers = std::views::keys(state.conflicts);
  return {
      .group = state.group,
      .role = state.role,
      .term = state.term,
      .leader = state.leader,
      .last_term = state.log.GetLast().term,
      .last_index = state.log.GetLastIndex(),
      .commit_index = state.commit_index,
      .applied_index = state.conditions.applied_index,
      .snapshot_index = state.log.GetBase().index,
      .term_start_index = leader == nullptr ? 0 : leader->GetTermStartIndex(),
      .is_recovering = state.is_recovering || !HasUsableState(),
      .has_state = snapshots_.HasState() || snapshots_.IsSuspended(),
      .is_loading = snapshots_.IsLoading(),
      .is_copying_snapshot =
          snapshots_.IsSending() || snapshots_.GetPartialBytes() > 0 || snapshots_.IsWriting(),
      .latest_membership = state.GetMembership(),
      .refused_state_bytes = snapshots_.GetRefusedStateBytes(),
      .replay_excess_bytes = snapshots_.GetReplayExcessBytes(),
      .is_suspended = snapshots_.IsSuspended(),
      .is_behind_in_apply = snapshots_.HasState() && state.IsBehindInApply(),
      .is_state_mismatched = state.conditions.is_state_mismatched,
      .declines_leadership = last_decline_time_ >= first_decline_time_ + kLastingDeclineDuration &&
                             GetHost().loop.Now() < last_decline_time_ + kMaxDeclineGap,
      .lagging_voters = leader == nullptr ? std::vector<NodeId>() : leader->ListLaggingVoters(),
      .is_blocked_as_copy = consensus_.IsBlockedAsCopy(),
      .conflicting_peers = {conflicting_peers.begin(), conflicting_peers.end()},
      .has_diverged = state.HasDiverged() || (!state.conflicts.empty() && state.leader == kNoNode),
      .has_resumed_from_old_disk = GetHost().rollback_detector.HasResumedFromOldDisk(),
      .election_count = state.election_count,
      .snapshot_count = snapshots_.GetSnapshotCount(),
      .read_round_count = state.read_round_count};
}

std::vector<LogPosition> HostedReplica::GetHistory() const {
  constexpr size_t kEarlierSkipCount = 8;  // A fork starts with a skip.
  const ReplicaState& state = GetState();
  std::vector<LogPosition> history = state.ListTermBoundaries(
      state.commit_index, kRecentTermBoundaryCount + 2 * kEarlierSkipCount);
  history.push_back(state.GetCommittedPosition());
  return history;
}

Consensus& HostedReplica::UpdateConsensus() {
  if (!std::exchange(is_flush_scheduled_, true)) GetHost().ScheduleFlush(GetState().group);
  return consensus_;
}

void HostedReplica::RecordPeerBoot(NodeId sender, uint64_t boot_nonce) {
  if (consensus_.RecordPeerBoot(sender, boot_nonce)) UpdateConsensus();
}

void HostedReplica::HandleMessage(NodeId sender, const Message& message) {
  if (AffectsOnlyReads(sender, message)) {
    consensus_.HandleMessage(sender, message);
    if (message.type == MessageType::kConfirmReply) ReportReads();
    return;
  }
  if (message.type == MessageType::kSnapshotBlock || message.type == MessageType::kSnapshotReply ||
      message.type == MessageType::kSnapshotRequest) {
    return snapshots_.HandleMessage(sender, message);
  }
  // The leader's window opens again after each disconnection. Heartbeats have no payload.
  if ((message.type == MessageType::kAppend || message.type == MessageType::kPositionReply) &&
      !message.payload.empty() && IsAppendBufferFull()) {
    RIDGEWAY_COVER("raft.append_dropped_on_stalled_disk");
    return;
  }
  UpdateConditions();
  UpdateConsensus().HandleMessage(sender, message);
  if (IsLeader() && FindStartedLeader() == nullptr) ReportLeadership();
}

// Such a message needs no flush of the replica.
bool HostedReplica::AffectsOnlyReads(NodeId sender, const Message& message) const {
  if (message.term != GetTerm()) return false;
  return message.type == MessageType::kConfirmReply ||
         (message.type == MessageType::kConfirmRequest && sender == GetLeader());
}

void HostedReplica::Tick(bool is_pinning) {
  UpdateConditions();
  UpdateConsensus().Tick();
  snapshots_.Tick(is_pinning);
  if (GetLeader() != kNoNode &&
      (GetState().conditions.declines_transfers || GetState().conditions.is_disk_slow)) {
    const TimePoint now = GetHost().loop.Now();
    if (now >= std::exchange(last_decline_time_, now) + kMaxDeclineGap) first_decline_time_ = now;
  }
  ReportBlockedCopy();
}

TimePoint HostedReplica::Flush() {
  ReportLeadership();

  ReportReads();
  is_flush_scheduled_ = false;
  UpdateConditions();
  consensus_.Flush();
  if (CanApply()) apply_job_.Wake();
  snapshots_.CancelObsoleteTransfers();
  ReportReads();
  ReportGroupChange();
  ReportDivergence();
  return consensus_.GetDeadline();
}

TimePoint HostedReplica::StartReads() {
  consensus_.GetConditions().is_read_batch_open = false;
  consensus_.FlushReads();
  ReportReads();
  return consensus_.GetDeadline();
}

TimePoint HostedReplica::SendProposals() {
  state_machine_.OnProposalsDue();
  consensus_.GetConditions().is_append_batch_open = false;
  return Flush();
}

void HostedReplica::Retire() {
  consensus_.StepDown();
  ReportLeadership();
  state_machine_.OnReadsFailed(kFinalReadTicket);
  snapshots_.RemoveFile();
}

Status HostedReplica::Propose(std::string_view command, ProposalPriority priority) {
  if (command.size() > kMaxCommandBytes) {
    return MakeArgumentError("the log entry has {} bytes; the limit is {}", command.size(),
                             kMaxCommandBytes);
  }
  if (Leader* leader = FindStartedLeader()) {
    leader->Propose(command);
    OpenProposalBatch();
    if (priority != ProposalPriority::kBatched) GetHost().SkipAppendDelay();
    if (priority == ProposalPriority::kUrgent) {
      leader->GetReplicator().RequestSync();
      GetHost().log->CommitNow();
    }
  }
  return IsLeader() ? Status() : Status(ErrorCode::kUnavailable, "not the leader");
}

void HostedReplica::OpenProposalBatch() {
  if (!std::exchange(consensus_.GetConditions().is_append_batch_open, true)) {
    GetHost().ScheduleAppends(GetState().group);
  }
}

LogIndex HostedReplica::GetIndexOnAllVoters() const {
  const Leader* leader = consensus_.GetLeader();
  return leader == nullptr ? 0 : leader->GetIndexOnAllVoters();
}

size_t HostedReplica::GetUnappliedBytes() const {
  const Leader* leader = consensus_.GetLeader();
  // The followers commit without a leader whose disk is stalled.
  return std::max(GetState().log.GetCache().GetBytesAfter(GetAppliedIndex()), GetStalledBytes()) +
         (leader == nullptr ? 0 : leader->GetHeldBytes());
}

ReadTicket HostedReplica::RequestRead() {
  if (!std::exchange(consensus_.GetConditions().is_read_batch_open, true)) {
    GetHost().ScheduleReads(GetState().group);
  }
  return consensus_.GetReads().RequestRead();
}

void HostedReplica::StepTowardVoters(const std::vector<NodeId>& voters,
                                     const FailureDomains& domains) {
  std::vector<NodeId> target;
  for (const NodeId voter : voters) InsertNode(target, voter);
  // During a change the group has the members of both the old and the new set.
  if (target.empty() || target.front() == kNoNode || target.size() > kMaxMemberCount / 2) return;
  if (Leader* leader = UpdateConsensus().GetLeader()) leader->StepTowardVoters(target, domains);
}

void HostedReplica::TransferLeadership(NodeId target) {
  // The log of `target` may have been compacted past the snapshot, which would restart it.
  if (target != kNoNode && snapshots_.IsSending()) {
    RIDGEWAY_COVER("raft.handover_refused_during_snapshot");
    return;
  }
  if (Leader* leader = UpdateConsensus().GetLeader()) leader->TransferLeadership(target);
}

void HostedReplica::AvoidLeadership(Duration duration) {
  avoids_leadership_until_ = std::max(avoids_leadership_until_, GetHost().loop.Now() + duration);
  TransferLeadership(kNoNode);
}

void HostedReplica::LoadEntries(NodeId peer, LogIndex first_index, LogIndex last_index) {
  const auto send_entries = [this, peer, term = GetTerm()](Result<std::vector<LogEntry>> entries) {
    Leader* leader = UpdateConsensus().GetLeader();
    if (leader == nullptr || leader->GetTerm() != term) return;
    if (entries.ok()) return leader->GetReplicator().SendLoadedEntries(peer, *entries);
    if (entries.code() != ErrorCode::kNotFound) {
      spdlog::error("event=log_read_failed group={} error=[{}]", GetState().group,
                    entries.status().ToString());
    }
    leader->GetReplicator().SendLoadedEntries(peer, {});
  };
  GetHost().log->ReadEntries(GetState().group, first_index, last_index,
                             GetHost().options.max_append_bytes, guard_.Wrap(send_entries));
}

// Returns nullptr unless the leadership that the state machine knows of still lasts.
Leader* HostedReplica::FindStartedLeader() {
  Leader* leader = consensus_.GetLeader();
  const bool has_started = leader != nullptr && leader->GetTerm() == leading_term_;
  return has_started && !GetState().conditions.is_state_mismatched ? leader : nullptr;
}

bool HostedReplica::HasUsableState() const {
  return snapshots_.HasState() && !GetState().conditions.is_state_mismatched;
}

// A disk that is not stalled buffers the writes of at most Options::disk_stall_timeout.
size_t HostedReplica::GetStalledBytes() const {
  return GetHost().is_disk_stalled ? GetHost().log->GetUnsyncedBytes(GetState().group) : 0;
}

bool HostedReplica::IsAppendBufferFull() const {
  return GetStalledBytes() >= GetHost().options.max_inflight_bytes;
}

void HostedReplica::UpdateConditions() {
  Conditions& conditions = consensus_.GetConditions();
  conditions.can_lead =
      (snapshots_.HasState() || snapshots_.MustReplicateLog()) && !GetHost().is_stopping;
  conditions.is_disk_stalled = GetHost().is_disk_stalled;
  conditions.is_append_buffer_full = IsAppendBufferFull();
  conditions.is_disk_full = GetHost().log->GetSpaceLevel() == SpaceLevel::kNoWrites;
  conditions.avoids_leadership = GetHost().avoids_leadership || conditions.is_state_mismatched ||
                                 GetHost().loop.Now() < avoids_leadership_until_;
  conditions.has_local_fault = GetHost().has_local_fault;
  conditions.declines_transfers = conditions.avoids_leadership || conditions.is_disk_full;
  conditions.is_disk_slow = GetHost().is_disk_slow;
  conditions.suspicion_time = GetHost().suspicion_time;
  conditions.round_trip = GetHost().round_trip;
  conditions.network_delay = {};
  if (GetHost().link_delays.empty()) [[likely]]
    return;
  for (const auto& [node, delay] : GetHost().link_delays) {
    if (node == GetHost().node || ContainsNode(GetState().GetVoters(), node)) {
      conditions.network_delay = std::max(conditions.network_delay, delay);
    }
  }
}

bool HostedReplica::CanApply() const {
  return GetAppliedIndex() < GetState().commit_index && snapshots_.HasState() &&
         snapshots_.HasMemoryToApply();
}

bool HostedReplica::ApplySlice() {
  ReportLeadership();
  LogIndex& applied_index = UpdateConsensus().GetConditions().applied_index;
  for (bool is_first = true; CanApply() && (is_first || GetHost().loop.HasSliceTimeLeft());
       is_first = false) {
    const EntryView entry = GetState().log.GetCache().GetEntry(++applied_index);
    snapshots_.ApplyEntry(entry);
  }
  return CanApply();
}

void HostedReplica::ReportLeadership() {
  if (IsLeader() && FindStartedLeader() == nullptr) {
    leading_term_ = 0;
    state_machine_.OnLeadershipEnded();
  }
  const Leader* leader = consensus_.GetLeader();
  if (!IsLeader() && leader != nullptr && GetState().IsVoter() &&
      !GetState().conditions.is_state_mismatched &&
      GetAppliedIndex() >= leader->GetTermStartIndex()) {
    leading_term_ = leader->GetTerm();
    spdlog::info("event=elected group={} node={} term={}", GetState().group, GetState().self,
                 leading_term_);
    state_machine_.OnLeadershipStarted();
  }
}

std::vector<std::string_view> HostedReplica::ListUncommittedCommands(LogIndex end_index) const {
  return ListCommands(GetState().commit_index + 1, end_index);
}

std::vector<std::string_view> HostedReplica::ListCommands(LogIndex first_index,
                                                          LogIndex end_index) const {
  const EntryCache& cache = GetState().log.GetCache();
  std::vector<std::string_view> commands;
  for (LogIndex index = first_index; index < end_index && index <= cache.GetLastIndex(); ++index) {
    const EntryView& entry = cache.GetEntry(index);
    if (entry.type == EntryType::kCommand) commands.push_back(entry.data);
  }
  return commands;
}

void HostedReplica::ReportReads() {
  ReadQueue& reads = consensus_.GetReads();
  // The clients of a follower that waits for memory should ask the leader at once.
  const bool can_serve_reads =
      HasUsableState() && !GetState().is_recovering &&
      (IsLeader() || GetAppliedIndex() == GetState().commit_index || CanApply());
  if (can_serve_reads) {
    if (const auto ticket = reads.TakeConfirmed()) state_machine_.OnReadsConfirmed(*ticket);
    if (const auto ticket = consensus_.GetPositionRounds().TakeConfirmed()) {
      state_machine_.OnLogConfirmed(*ticket, ListCommands(GetAppliedIndex() + 1, UINT64_MAX));
    }
  }
  if (const auto ticket = reads.TakeFailed(can_serve_reads)) state_machine_.OnReadsFailed(*ticket);
}

void HostedReplica::ReportBlockedCopy() {
  if (!consensus_.IsBlockedAsCopy() || std::exchange(is_blocked_copy_reported_, true)) return;
  spdlog::warn("event=unverified_copy node={} group={} action=[{}]", GetState().self,
               GetState().group, kUnverifiedCopyAdvice);
}

void HostedReplica::ReportDivergence() {
  const ReplicaState& state = GetState();
  const bool has_conflict = state.HasDiverged() || !state.conflicts.empty();
  if (std::exchange(is_divergence_reported_, has_conflict) || !has_conflict) return;
  spdlog::error(
      "event=replica_diverged node={} group={} commit_index={} message=[after the rollback of a "
      "disk, a peer has another history than this replica] action=[keeping its data, and serving "
      "only with a quorum of its own history]",
      state.self, state.group, state.commit_index);
}

void HostedReplica::ReportGroupChange() {
  const ReplicaState& state = GetState();
  const Membership& membership = state.log.GetMembershipAt(state.commit_index).membership;
  if (state.leader == reported_leader_ && membership == committed_membership_) return;
  reported_leader_ = state.leader;
  committed_membership_ = membership;
  GetHost().handler.OnGroupChanged(state.group);
}

}  // namespace ridgeway::raft
