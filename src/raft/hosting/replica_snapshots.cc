#include "raft/hosting/replica_snapshots.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/coverage.h"
#include "raft/incarnation.h"
#include "raft/snapshot/file_snapshot_source.h"
#include "raft/snapshot/snapshot_verifier.h"

namespace ridgeway::raft {
namespace {

constexpr Duration kWriteRetryDelay = 2s;
constexpr Duration kMaxCompactionDelay = 60s;
constexpr double kOverdueFactor = 1.25;
constexpr size_t kMinReplayReadBytes = 256 << 10;
constexpr size_t kMaxReplayReadBytes = 1 << 20;

// A shorter shortage ends with the node's next measurement of its memory.
constexpr Duration kSuspensionDelay = 500ms;
// After these times without a leader, a suspended replica replicates its log, and then applies it.
constexpr Duration kReplicationDelay = 1s;
constexpr Duration kMaxLeaderlessTime = 3s;
// Suspended replicas that kept electing each other would never reach kMaxLeaderlessTime.
constexpr Duration kReplicationInterval = 30s;

// A transfer pins old pages, so it ends after this many election timeouts without any reply.
constexpr int kFollowerTimeoutCount = 40;

// A leader repeats a refused snapshot after one election timeout.
constexpr int kOfferTimeoutCount = 8;

// A reception that has had no block for this many election timeouts yields to the leader's offer.
constexpr int kReceptionTimeoutCount = 8;

// A fault that outlasts the leadership by this time slows a transfer more than its restart does.
constexpr Duration kMaxFaultySendingTime = 10s;

// Of Options::min_snapshot_log_bytes. A bulk load soon outdates the snapshot of a small state.
constexpr uint64_t kBulkLogFactor = 8;

// A snapshot on an idle disk delays nothing, and shortens the next restart.
constexpr double kIdleRatioDivisor = 8;

// Fails with corruption unless the log of `state` can continue from a snapshot file with `header`.
Status CheckLoadedHeader(const ReplicaState& state, const SnapshotHeader& header) {
  if (header.IsOfOtherCluster(state.options.cluster_id)) {
    return Status(ErrorCode::kCorruption,
                  fmt::format("the snapshot belongs to cluster {:016x}", header.cluster_id));
  }
  const LogPosition position = header.position;
  if (position.index < state.log.GetBase().index) {
    return Status(ErrorCode::kCorruption, "the snapshot is older than the base of the log");
  }
  const uint64_t term = std::max(state.term, state.metadata.vote_floor.position.term);
  if (GetIncarnation(position.term) < GetIncarnation(term) && !state.log.Contains(position)) {
    return Status(ErrorCode::kCorruption, "the snapshot is of an earlier incarnation of the group");
  }
  return Status();
}

}  // namespace

ReplicaSnapshots::ReplicaSnapshots(HostContext& host, Consensus& consensus,
                                   StateMachine& state_machine, Task on_changed)
    : host_(host),
      consensus_(consensus),
      state_(consensus.GetState()),
      state_machine_(state_machine),
      on_changed_(std::move(on_changed)),
      store_(host.loop, host.file_system, *host.log, host.options, state_.group, *this),
      replayer_(
          *host.log, state_.group,
          std::clamp(host.options.max_cached_bytes / 2, kMinReplayReadBytes, kMaxReplayReadBytes),
          std::bind_front(&ReplicaSnapshots::OnEntriesRead, this)),
      replay_job_(host.loop.GetScheduler(), WorkClass::kApply, state_.group,
                  [this] { return ReplaySlice(); }) {
  RestartLogCount();
}

void ReplicaSnapshots::Load(BackgroundExecutor executor) {
  store_.MeasureFile();
  store_.Load(state_machine_.CreateLoader(), executor);
}

ReplicaSnapshots::RequiredSpace ReplicaSnapshots::GetRequiredSpace() const {
  uint64_t total_bytes = GetStateBytes();
  total_bytes -= std::min(total_bytes, store_.GetPartialBytes());
  const uint64_t temporary_bytes = std::min(total_bytes, store_.GetFileBytes());
  return {total_bytes - temporary_bytes, temporary_bytes};
}

void ReplicaSnapshots::ApplyEntry(const EntryView& entry) {
  log_bytes_ += EntryCache::GetCost(entry);
  if (entry.type == EntryType::kCommand) {
    // Its state would grow beside the live one. The sender's next transfer is only stored.
    if (store_.HasReceptionLoader()) [[unlikely]]
      store_.CancelJob();
    state_machine_.Apply(state_.conditions.applied_index, entry.data);
  }
  if (!pending_pins_.empty()) RunDuePins();
}

void ReplicaSnapshots::PinStateAt(LogIndex index, NodeId requester, PinCallback done) {
  pending_pins_[requester] = {index, std::move(done)};
  if (HasState()) RunDuePins();
}

void ReplicaSnapshots::RunDuePins() {
  const LogIndex index = state_.conditions.applied_index;
  for (auto next = pending_pins_.begin(); next != pending_pins_.end();) {
    const auto pin = next++;
    if (pin->second.index > index) continue;
    PendingPin due = std::move(pending_pins_.extract(pin).mapped());
    if (due.index != index) continue;
    due.done(state_.log.GetPosition(index).term, state_machine_.PinSnapshot());
  }
}

// The guard ends the check with this replica, whose successor counts its snapshots from 0 again.
std::optional<FileCheck> ReplicaSnapshots::CreateFileCheck() {
  if (store_.IsLoading() || is_file_damaged_) return std::nullopt;
  auto report_failure = guard_.Wrap([this, count = snapshot_count_](const Status& error) {
    const bool may_be_own_file = error.code() == ErrorCode::kExists && store_.HasCancelledJob();
    if (snapshot_count_ == count && !may_be_own_file) MarkFileDamaged(error);
  });
  if (!file_header_) {
    return FileCheck{
        0, std::bind_front(VerifyNoSnapshotExists, std::ref(host_.file_system), state_.group),
        std::move(report_failure)};
  }
  SnapshotVerifier verifier(host_.file_system, host_.options.cluster_id, state_.group,
                            state_.log.GetBase().index, file_header_->position);
  return FileCheck{store_.GetFileBytes(),
                   std::bind_front(&SnapshotVerifier::VerifyNextBlocks, std::move(verifier)),
                   std::move(report_failure)};
}

void ReplicaSnapshots::MarkFileDamaged(const Status& cause) {
  file_header_.reset();
  is_file_damaged_ = true;
  is_file_unloadable_ = cause.code() == ErrorCode::kCorruption;
  host_.log->GetDamageRegistry().RecordDamage(GetSnapshotFileName(state_.group), cause);
}

void ReplicaSnapshots::SetIntactFile(const SnapshotHeader& header) {
  file_header_ = header;
  is_file_damaged_ = is_file_unloadable_ = is_repair_approved_ = false;
  host_.log->GetDamageRegistry().RecordRepair(GetSnapshotFileName(state_.group));
}

void ReplicaSnapshots::RemoveFile() {
  store_.RemoveFile();
  host_.log->GetDamageRegistry().RecordRepair(GetSnapshotFileName(state_.group));
}

bool ReplicaSnapshots::AwaitsRepairApproval(bool pins_damage) const {
  return (is_file_damaged_ || pins_damage) && !is_repair_approved_ && CanWrite();
}

// A suspended replica has the state at its applied index.
bool ReplicaSnapshots::CanWrite() const {
  const LogIndex stored_index = is_file_damaged_ ? 0 : state_.log.GetBase().index;
  return store_.IsIdle() && (HasState() || is_suspended_) && (is_file_damaged_ || !pending_base_) &&
         host_.loop.Now() >= next_write_time_ && state_.conditions.applied_index > stored_index;
}

ReplicaSnapshots::Urgency ReplicaSnapshots::GetWriteUrgency(bool is_pinning) const {
  if (!CanWrite()) return Urgency::kNone;
  if (is_repair_approved_) return Urgency::kOverdue;
  if (is_suspended_) return Urgency::kNone;
  const uint64_t state_bytes = GetStateBytes();
  const bool has_shrunk = state_bytes < saved_state_bytes_ / 8 * 7;
  if (is_pinning || (host_.log->IsDiskNearlyFull() && has_shrunk)) return Urgency::kOverdue;
  double allowed_bytes = static_cast<double>(state_bytes) * host_.options.snapshot_log_ratio;
  if (host_.log->IsBulkLoading()) {
    allowed_bytes = std::max(
        allowed_bytes, static_cast<double>(kBulkLogFactor * host_.options.min_snapshot_log_bytes));
  }
  if (GetLogFillRatio(allowed_bytes) >= kOverdueFactor) return Urgency::kOverdue;
  // A restart would load the larger state into memory that other replicas may have taken since.
  if (has_shrunk && saved_state_bytes_ - state_bytes > host_.options.min_snapshot_log_bytes / 4) {
    return Urgency::kDue;
  }
  // Its replay would likewise pass through the largest state since the snapshot.
  if (GetReplayExcessBytes() > 0) return Urgency::kDue;
  if (host_.log->IsIdle() && !state_.IsBehindInApply()) allowed_bytes /= kIdleRatioDivisor;
  // Growth of the state counts too, because compressed entries understate the work of a replay.
  // A bulk load would then write its states four times over, so that waits for the load's end.
  if (!host_.log->IsBulkLoading()) {
    allowed_bytes -= static_cast<double>(state_bytes - std::min(state_bytes, saved_state_bytes_));
  }
  return GetLogFillRatio(allowed_bytes) >= 1 ? Urgency::kDue : Urgency::kNone;
}

uint64_t ReplicaSnapshots::GetReplayExcessBytes() const {
  const uint64_t excess_bytes = peak_state_bytes_ - std::min(peak_state_bytes_, GetStateBytes());
  // All replicas together may ignore 3/32 of `max_state_bytes`, which fits above a full node.
  const uint64_t ignored_bytes =
      host_.options.max_state_bytes / 32 * 3 / std::max<size_t>(host_.CountReplicas(), 3);
  return HasState() && excess_bytes > ignored_bytes ? excess_bytes : 0;
}

double ReplicaSnapshots::GetLogFillRatio(double allowed_bytes) const {
  const auto min_bytes = static_cast<double>(host_.options.min_snapshot_log_bytes);
  return static_cast<double>(log_bytes_) / (threshold_factor_ * std::max(min_bytes, allowed_bytes));
}

void ReplicaSnapshots::StartWrite() {
  pinned_log_bytes_ = log_bytes_;
  write_start_time_ = host_.loop.Now();
  pinned_peak_bytes_ = pinned_state_bytes_ = GetStateBytes();
  store_.Write(DescribeAppliedState(), state_machine_.PinSnapshot());
}

void ReplicaSnapshots::Tick(bool is_pinning) {
  store_.Tick();
  UpdateSuspension();
  const bool is_faulty_follower =
      host_.avoids_leadership && state_.leader != kNoNode && state_.leader != state_.self;
  faulty_time_ = is_faulty_follower ? faulty_time_ + host_.options.tick_interval : 0ns;
  peak_state_bytes_ = std::max(peak_state_bytes_, GetStateBytes());
  pinned_peak_bytes_ = std::max(pinned_peak_bytes_, GetStateBytes());
  RequestSnapshotIfDue();
  if (pending_base_ && !ShouldDelayCompaction(is_pinning)) CompactLog();
}

bool ReplicaSnapshots::CompactLog() {
  if (!pending_base_) return false;
  consensus_.AdoptSnapshot(pending_base_->position, pending_base_->membership);
  pending_base_.reset();
  return true;
}

bool ReplicaSnapshots::HasMemoryToApply() const {
  const MemoryShortage shortage = state_machine_.GetMemoryShortage();
  return shortage == MemoryShortage::kNone ||
         (shortage != MemoryShortage::kTransient && !MustStopGrowing());
}

bool ReplicaSnapshots::MustReplicateLog() const {
  return is_suspended_ && leaderless_time_ >= kReplicationDelay &&
         host_.loop.Now() >= next_replication_time_;
}

// A leader logs only what its own memory permits. If no reachable replica has the memory for the
// log, they apply it up to the limit itself, since only a leader with its state can free any.
bool ReplicaSnapshots::MustStopGrowing() const {
  if (state_.role == Role::kLeader && !is_suspended_) return false;
  const MemoryShortage shortage = state_machine_.GetMemoryShortage();
  return shortage == MemoryShortage::kLimitReached ||
         (shortage == MemoryShortage::kStateSize && !IsReplayRequired());
}

bool ReplicaSnapshots::IsReplayRequired() const {
  return leaderless_time_ >= kMaxLeaderlessTime ||
         (state_.IsVoter() && state_.GetVoters().size() == 1);
}

void ReplicaSnapshots::ReportBlockedReplay() {
  const bool is_blocked = is_suspended_ && IsReplayRequired();
  if (std::exchange(is_blocked_replay_reported_, is_blocked) || !is_blocked) return;
  RIDGEWAY_COVER("raft.replay_exceeds_memory_limit");
  spdlog::error(
      "event=replay_exceeds_memory_limit group={} applied_index={} commit_index={} state_bytes={} "
      "message=[no reachable replica has the memory to apply the log, so the shard has no leader; "
      "its data is intact] action=[raise memory_limit_mib on one of its nodes]",
      state_.group, state_.conditions.applied_index, state_.commit_index, GetStateBytes());
}

void ReplicaSnapshots::UpdateSuspension() {
  const Duration tick_interval = host_.options.tick_interval;
  // A peer that requests, offers or refuses a snapshot without a leader lacks its state or has a
  // shorter log.
  const bool is_election_blocked = is_suspended_ && host_.loop.Now() < peer_contact_expiry_;
  if (is_election_blocked) leaderless_time_ += tick_interval;
  if (state_.leader != kNoNode) leaderless_time_ = {};
  shortage_time_ = MustStopGrowing() ? shortage_time_ + tick_interval : 0ns;
  LimitSuspendedLeadership();
  const bool should_suspend = shortage_time_ >= kSuspensionDelay;
  if (should_suspend && HasSnapshotState() &&
      state_.conditions.applied_index < state_.commit_index) {
    RIDGEWAY_COVER("raft.follower_suspended");
    spdlog::warn("event=replica_suspended group={} applied_index={} state_bytes={}", state_.group,
                 state_.conditions.applied_index, GetStateBytes());
    if (state_.role != Role::kFollower) consensus_.StepDown();
    consensus_.GetConditions().needs_snapshot = is_suspended_ = true;
  } else if (!should_suspend && is_suspended_ && (store_.IsIdle() || store_.IsWriting())) {
    spdlog::info("event=replica_resumed group={}", state_.group);
    if (state_.role != Role::kFollower) consensus_.StepDown();
    consensus_.GetConditions().needs_snapshot = is_suspended_ = false;
  }
  ReportBlockedReplay();
  if (is_suspended_) consensus_.EvictCommittedEntries();
  if (HasSnapshotState() && HasEntriesToReplay()) replay_job_.Wake();
}

// The leadership ends when a majority has the log, or when the followers accept no more of it.
void ReplicaSnapshots::LimitSuspendedLeadership() {
  Leader* leader = consensus_.GetLeader();
  if (!is_suspended_ || leader == nullptr) {
    stalled_time_ = {};
    return;
  }
  LogIndex match_index_sum = 0;
  for (const Progress& follower : leader->GetReplicator().GetFollowers()) {
    match_index_sum += follower.match_index;
  }
  const bool has_advanced = std::exchange(match_index_sum_, match_index_sum) != match_index_sum;
  stalled_time_ = has_advanced ? 0ns : stalled_time_ + host_.options.tick_interval;
  if (state_.commit_index < leader->GetTermStartIndex() && stalled_time_ < kMaxLeaderlessTime)
    return;
  RIDGEWAY_COVER("raft.suspended_leader_steps_down");
  consensus_.StepDown();
  next_replication_time_ = host_.loop.Now() + kReplicationInterval;
  peer_contact_expiry_ = {};
}

// A follower that loses the entries it needs starts again with another snapshot. So after the
// deadline too, the entries stay for as long as they are the shorter transfer.
bool ReplicaSnapshots::ShouldDelayCompaction(bool is_pinning) {
  Leader* leader = consensus_.GetLeader();
  const bool is_entry_needed =
      IsSending() ||
      (leader != nullptr && leader->GetReplicator().IsEntryNeeded(pending_base_->position.index));
  if (!is_entry_needed || (is_pinning && host_.log->IsDiskNearlyFull())) return false;
  return host_.loop.Now() < compaction_deadline_ ||
         (!is_pinning && GetLogFillRatio(static_cast<double>(GetStateBytes())) < 1);
}

void ReplicaSnapshots::SendTo(NodeId peer) {
  // A suspended replica has the state at its applied index, from which its log continues.
  RIDGEWAY_CHECK(HasState() || is_suspended_);
  CancelObsoleteTransfers();
  if (const auto running = senders_.find(peer);
      running != senders_.end() && running->second.GetIndex() >= state_.log.GetBase().index) {
    RIDGEWAY_COVER("raft.transfer_continued_in_later_term");
    return;
  }
  senders_.erase(peer);
  const bool sends_file = file_recipients_.erase(peer) > 0 && file_header_;
  const SnapshotHeader header = sends_file ? *file_header_ : DescribeAppliedState();
  spdlog::info("event=sending_snapshot group={} index={} peer={}", state_.group,
               header.position.index, peer);
  senders_.try_emplace(
      peer, host_.loop, *host_.log, host_.options, header,
      sends_file ? CreateFileSnapshotSource(host_.file_system, header)
                 : state_machine_.PinSnapshot(),
      [this, peer, state_bytes = sends_file ? saved_state_bytes_ : GetStateBytes()](Message block) {
        block.commit_index = state_bytes;
        if (block.sequence == 0) block.position = GetRequiredPosition(peer);
        SendBulk(peer, block);
      },
      [this, peer](LogIndex index) {
        if (senders_.at(peer).HasExceededMemoryLimit()) file_recipients_.insert(peer);
        senders_.erase(peer);
        Leader* leader = consensus_.GetLeader();
        if (leader != nullptr) leader->GetReplicator().FinishSnapshot(peer, index);
        on_changed_();
      });
}

// Returns the `position` of a kSnapshotBlock that is a header.
LogPosition ReplicaSnapshots::GetRequiredPosition(NodeId peer) {
  Leader* leader = consensus_.GetLeader();
  const Progress* follower =
      leader == nullptr ? nullptr : leader->GetReplicator().FindFollower(peer);
  if (follower == nullptr || follower->has_unreadable_entries) return {};
  return state_.log.GetBase();
}

bool ReplicaSnapshots::IsTransferObsolete(NodeId peer, const SnapshotSender& sender) {
  if (state_.conditions.is_state_mismatched || state_.HasDiverged() ||
      GetIncarnation(state_.term) != GetIncarnation(sending_term_)) {
    return true;
  }
  // A repeated header would cancel the reception of the new leader's snapshot.
  if (!sender.IsHeaderAcknowledged() &&
      (state_.term != sending_term_ || state_.leader != sending_leader_)) {
    return true;
  }
  // The pinned pages would stay in memory beside the new state.
  if (store_.FindIncomingHeader() != nullptr) return true;
  if (Leader* leader = consensus_.GetLeader()) {
    const Progress* follower = leader->GetReplicator().FindFollower(peer);
    return follower == nullptr ||
           host_.loop.Now() >
               follower->reply_time + kFollowerTimeoutCount * host_.options.election_timeout;
  }
  return !HasSnapshotState() || faulty_time_ >= kMaxFaultySendingTime ||
         (state_.leader != kNoNode &&
          (state_.leader == peer || !IsMember(state_.GetMembership(), peer)));
}

void ReplicaSnapshots::CancelObsoleteTransfers() {
  std::erase_if(senders_, [&](const auto& sender) {
    if (!IsTransferObsolete(sender.first, sender.second)) return false;
    // Otherwise the leader would start no other transfer to that follower in its term.
    if (Leader* leader = consensus_.GetLeader()) {
      leader->GetReplicator().FinishSnapshot(sender.first, /*index=*/0);
    }
    return true;
  });
  sending_term_ = state_.term;
  sending_leader_ = state_.leader;
}

// A replica without its state cannot lead, and its log may be too long for any other candidate.
void ReplicaSnapshots::RequestSnapshotIfDue() {
  if (!state_.conditions.needs_snapshot) stall_timeout_factor_ = 1;
  if (!state_.conditions.needs_snapshot || state_.HasDiverged()) return;
  const TimePoint now = host_.loop.Now();
  const bool has_stalled_reception =
      store_.FindIncomingHeader() != nullptr &&
      store_.IsReceptionStalled(stall_timeout_factor_ * kReceptionTimeoutCount);
  if (state_.leader != kNoNode || (!store_.IsIdle() && !has_stalled_reception)) request_time_ = now;
  if (now < request_time_ + host_.options.election_timeout) return;
  request_time_ = now;
  // Slow senders would otherwise cancel each other for ever. SnapshotStore::Tick ends a reception
  // after kSnapshotProgressTimeoutCount, which bounds the factor.
  if (has_stalled_reception) stall_timeout_factor_ *= 2;
  // One member at a time, since each transfer cancels the one before.
  std::vector<NodeId> peers = ListMembers(state_.GetMembership());
  std::erase(peers, state_.self);
  if (peers.empty()) return;
  SendBulk(peers[request_count_++ % peers.size()],
           {.type = MessageType::kSnapshotRequest, .position = state_.log.GetBase()});
}

void ReplicaSnapshots::HandleRequest(NodeId sender, const Message& request) {
  if (state_.leader != kNoNode || state_.HasDiverged() || senders_.contains(sender)) return;
  consensus_.AdoptTerm(request.term);
  consensus_.LearnCommittedPosition(request.position);
  on_changed_();
  if (!HasState() || state_.conditions.is_state_mismatched) return;
  if (state_.conditions.applied_index < request.position.index) {
    // A suspended requester must learn that no other replica can lead.
    return SendBulk(sender, {.type = MessageType::kSnapshotReply, .flags = kRejected});
  }
  RIDGEWAY_COVER("raft.snapshot_sent_without_leader");
  SendTo(sender);
}

// A snapshot holds only committed state, so its installation is safe whoever sent it.
void ReplicaSnapshots::HandleMessage(NodeId sender, const Message& message) {
  peer_contact_expiry_ = host_.loop.Now() + kOfferTimeoutCount * host_.options.election_timeout;
  if (message.type == MessageType::kSnapshotReply) {
    if (!message.HasFlag(kRejected)) stalled_time_ = {};
    const auto transfer = senders_.find(sender);
    if (transfer != senders_.end()) transfer->second.HandleReply(message);
  } else if (message.type == MessageType::kSnapshotRequest) {
    HandleRequest(sender, message);
  } else if (message.term >= state_.term) {
    HandleBlock(sender, message);
  }
}

void ReplicaSnapshots::HandleBlock(NodeId sender, const Message& block) {
  // During a reception, this replica may have committed entries of another history.
  MembershipRecord history;
  if (block.sequence == 0) {
    history =
        DecodeSnapshotHeader(block.payload, block.group).value_or(SnapshotHeader()).membership;
  } else if (const SnapshotHeader* incoming = store_.FindIncomingHeader();
             incoming != nullptr && store_.IsKnownTransfer(sender, block)) {
    history = incoming->membership;
  }
  if (!consensus_.PrepareToDiscardEntries(sender, block.term, history)) return;
  consensus_.AdoptTerm(block.term);  // A leader of an earlier term may contradict the snapshot.
  if (block.sequence == 0) return HandleOffer(sender, block);
  store_.HandleBlock(sender, block, /*min_index=*/0);
}

void ReplicaSnapshots::HandleOffer(NodeId sender, const Message& offer) {
  // Without a reply, the leader repeats its offer, and pins no further state for that.
  if (ShouldKeepReception(sender, offer)) {
    RIDGEWAY_COVER("raft.reception_kept_in_later_term");
    return;
  }
  // The leader's next heartbeat finds that its log continues this one.
  const bool is_redundant = offer.position.index > 0 && !state_.conditions.needs_snapshot &&
                            offer.position.index <= state_.commit_index &&
                            !state_.ConflictsWith(offer.position);
  const bool lacks_memory = !is_redundant && !HasMemoryForState(offer.commit_index);
  // The blocks that a failed sender has delivered may take the memory that the offer needs.
  if (lacks_memory && store_.HasReceptionLoader() &&
      store_.IsReceptionStalled(kReceptionTimeoutCount)) {
    store_.CancelJob();
  }
  refused_state_bytes_ = lacks_memory ? offer.commit_index : 0;
  last_offer_time_ = host_.loop.Now();
  const LogIndex min_index =
      std::max(state_.conditions.applied_index + 1, state_.log.GetBase().index);
  store_.HandleBlock(
      sender, offer,
      is_redundant || lacks_memory ? std::numeric_limits<LogIndex>::max() : min_index);
  CancelObsoleteTransfers();
}

// True if another replica is sending a snapshot from which the log of `sender` continues.
bool ReplicaSnapshots::ShouldKeepReception(NodeId sender, const Message& offer) const {
  const SnapshotHeader* incoming = store_.FindIncomingHeader();
  return incoming != nullptr && store_.GetIncomingSender() != sender && offer.position.index > 0 &&
         offer.position.index <= incoming->position.index &&
         GetIncarnation(incoming->position.term) == GetIncarnation(offer.term) &&
         !store_.IsReceptionStalled(kReceptionTimeoutCount);
}

uint64_t ReplicaSnapshots::GetRefusedStateBytes() const {
  const Duration offer_lifetime = kOfferTimeoutCount * host_.options.election_timeout;
  return host_.loop.Now() < last_offer_time_ + offer_lifetime ? refused_state_bytes_ : 0;
}

uint64_t ReplicaSnapshots::GetReservedBytes() const {
  return std::max(GetStateBytes(), store_.GetIncomingStateBytes());
}

bool ReplicaSnapshots::HasMemoryForState(uint64_t state_bytes) const {
  // The lower limit waits for a leader to shrink the state, and a repair may have to precede one.
  const bool is_repair =
      state_.conditions.needs_snapshot && !is_suspended_ && state_.leader == kNoNode;
  uint64_t other_bytes = host_.GetReservedStateBytes() - GetReservedBytes();
  // A restart needs the memory that other replicas have freed, until their next snapshots.
  if (!is_repair) other_bytes += host_.GetReplayExcessBytes() - GetReplayExcessBytes();
  const uint64_t max_bytes =
      std::min(host_.options.max_state_bytes, is_repair ? UINT64_MAX : host_.max_state_bytes);
  if (state_bytes <= GetReservedBytes() || other_bytes + state_bytes <= max_bytes) {
    return true;
  }
  RIDGEWAY_COVER("raft.snapshot_exceeds_memory");
  spdlog::warn("event=snapshot_refused group={} state_bytes={} other_state_bytes={} limit_bytes={}",
               state_.group, state_bytes, other_bytes, max_bytes);
  return false;
}

void ReplicaSnapshots::OnSnapshotLoaded(const Status& status, SnapshotImage& image) {
  Status outcome = status.ok() ? CheckLoadedHeader(state_, image.GetHeader()) : status;
  if (outcome.ok()) outcome = Install(image);
  if (!outcome.ok()) HandleLoadFailure(outcome);
  on_changed_();
}

bool ReplicaSnapshots::ReplaySlice() {
  if (!HasSnapshotState()) return false;
  LogIndex& applied_index = consensus_.GetConditions().applied_index;
  while (HasEntriesToReplay()) {
    if (!HasMemoryToApply()) return false;
    const std::optional<LogEntry> entry =
        replayer_.TakeEntry(applied_index + 1, state_.log.GetCache().GetFirstIndex() - 1);
    if (!entry) return false;
    ++applied_index;
    ApplyEntry(ViewEntry(*entry));
    if (!host_.loop.HasSliceTimeLeft()) return true;
  }
  replayer_.Clear();
  on_changed_();
  return false;
}

// A received snapshot may have replaced the entries during the read.
void ReplicaSnapshots::OnEntriesRead(const Status& status, LogIndex first_index) {
  if (status.ok() || first_index <= state_.log.GetBase().index) return replay_job_.Wake();
  host_.Fail(Status(status.code(), fmt::format("group {}: cannot replay entry {}: {}", state_.group,
                                               first_index, status.message())));
}

void ReplicaSnapshots::HandleLoadFailure(const Status& error) {
  const bool is_damaged = error.code() == ErrorCode::kCorruption;
  const bool is_missing = error.code() == ErrorCode::kNotFound;
  const bool has_whole_log = state_.log.GetBase().index == 0;
  if (is_missing && has_whole_log) return replay_job_.Wake();
  const std::string description =
      fmt::format("group {}: cannot load the snapshot: {}", state_.group, error.ToString());
  if ((!is_damaged && !is_missing) ||
      (!has_whole_log && ListMembers(state_.GetMembership()) == std::vector{state_.self})) {
    return host_.Fail(Status(error.code(), description));
  }
  RIDGEWAY_COVER("raft.snapshot_damaged");
  spdlog::error("event=snapshot_damaged error=[{}] action=[rebuilding it from {}]", description,
                has_whole_log ? "the log" : "another replica");
  if (!has_whole_log) MarkFileDamaged(error);
  // The log is intact, so the replica keeps voting and acknowledging.
  consensus_.GetConditions().needs_snapshot = !has_whole_log;
  request_time_ = host_.loop.Now();
  replay_job_.Wake();
}

void ReplicaSnapshots::OnSnapshotWritten(const SnapshotHeader& header) {
  spdlog::info("event=snapshot_written group={} index={} bytes={} duration_ms={}", state_.group,
               header.position.index, store_.GetFileBytes(),
               (host_.loop.Now() - write_start_time_) / 1ms);
  ++snapshot_count_;
  RestartLogCount(log_bytes_ - pinned_log_bytes_);
  saved_state_bytes_ = pinned_state_bytes_;
  peak_state_bytes_ = pinned_peak_bytes_;
  pending_base_ = header;
  SetIntactFile(header);
  compaction_deadline_ = host_.loop.Now() + kMaxCompactionDelay;
}

// Memory never holds two states of the replica, so ApplyEntry cancels a reception with a loader.
std::unique_ptr<SnapshotLoader> ReplicaSnapshots::CreateReceptionLoader() {
  return state_.conditions.applied_index == 0 ? state_machine_.CreateLoader() : nullptr;
}

// Leaves the replica as a restart would: it acknowledges and votes, but neither leads nor answers
// reads until it has loaded the file.
void ReplicaSnapshots::ReloadState(const SnapshotHeader& header) {
  RIDGEWAY_COVER("raft.state_dropped_for_snapshot");
  if (state_.role != Role::kFollower) consensus_.StepDown();
  Conditions& conditions = consensus_.GetConditions();
  conditions.can_lead = false;
  conditions.applied_index = 0;
  is_suspended_ = false;
  file_header_.reset();
  consensus_.AdoptSnapshot(header.position, header.membership);
  std::unique_ptr<SnapshotLoader> loader = state_machine_.CreateLoader();
  loader->DropLiveState();
  store_.Load(std::move(loader), BackgroundExecutor::kRecovery);
}

Status ReplicaSnapshots::OnSnapshotReceived(SnapshotImage& image) {
  RIDGEWAY_COVER("raft.snapshot_received");
  if (!image.HasLoader() && image.GetHeader().position.index > state_.conditions.applied_index) {
    ReloadState(image.GetHeader());
  } else {
    RIDGEWAY_RETURN_IF_ERROR(Install(image));
  }
  ++snapshot_count_;
  on_changed_();
  return Status();
}

void ReplicaSnapshots::OnSnapshotFailed(const Status& error) {
  if (error.code() == ErrorCode::kIoError) return host_.Fail(error);
  spdlog::warn("event=snapshot_write_failed group={} error=[{}]", state_.group, error.ToString());
  next_write_time_ = host_.loop.Now() + kWriteRetryDelay;
  if (!is_repair_approved_ && !is_file_damaged_) return;
  // A start treats a missing file as it does a corrupt one, whose space fits its replacement.
  if (is_repair_approved_ && error.code() == ErrorCode::kNoSpace &&
      std::exchange(is_file_unloadable_, false)) {
    RIDGEWAY_COVER("raft.corrupt_snapshot_removed");
    store_.RemoveFile();
    next_write_time_ = {};
  }
  // The program that has filled the disk may take the freed space during a delay.
  host_.log->GetDamageRegistry().RecordRepairFailure(
      error, std::max(GetStateBytes(), store_.GetFileBytes()),
      guard_.Wrap([this] { next_write_time_ = {}; }));
}

void ReplicaSnapshots::SendSnapshotReply(NodeId peer, const Message& reply) {
  SendBulk(peer, reply);
}

SnapshotHeader ReplicaSnapshots::DescribeAppliedState() const {
  const LogIndex index = state_.conditions.applied_index;
  MembershipRecord membership = state_.log.GetMembershipAt(index);
  membership.term_boundaries = state_.ListTermBoundaries(index);
  const bool names_cluster = host_.handler.GetFeatureVersion() >= kSnapshotClusterFeatureVersion;
  return {state_.group, state_.log.GetPosition(index), std::move(membership),
          names_cluster ? host_.options.cluster_id : 0};
}

Status ReplicaSnapshots::Install(SnapshotImage& image) {
  const SnapshotHeader& header = image.GetHeader();
  Conditions& conditions = consensus_.GetConditions();
  // The log may have overtaken the transfer.
  if (header.position.index > conditions.applied_index) {
    RIDGEWAY_RETURN_IF_ERROR(image.GetLoader().Install());
    if (is_suspended_ && state_.role != Role::kFollower) consensus_.StepDown();
    conditions.applied_index = header.position.index;
    conditions.needs_snapshot = is_suspended_ = false;
  }
  SetIntactFile(header);
  consensus_.AdoptSnapshot(header.position, header.membership);
  RestartLogCount();
  peak_state_bytes_ = saved_state_bytes_ = GetStateBytes();
  replay_job_.Wake();
  return Status();
}

void ReplicaSnapshots::SendBulk(NodeId peer, Message message) {
  message.group = state_.group;
  message.term = state_.term;
  host_.outbox.SendBulk(peer, message);
}

// The random factor makes the replicas of a group take their snapshots at different times.
void ReplicaSnapshots::RestartLogCount(uint64_t log_bytes) {
  log_bytes_ = log_bytes;
  threshold_factor_ = 1 + static_cast<double>(host_.loop.GenerateRandom() % 256) / 1024;
}

}  // namespace ridgeway::raft
