#include "raft/core/leader.h"

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "raft/core/membership_change.h"

namespace ridgeway::raft {
namespace {

constexpr int kMinimalQuorumTimeoutFactor = 8;
constexpr int kOutageTimeoutFactor = 2;              // See DetectPossibleRollback.
constexpr Duration kMaxTransferAllowance = 3s;       // A transfer holds all commands.
constexpr Duration kCatchUpAllowanceLifetime = 10s;  // After the deadline of the last transfer.

}  // namespace

Leader::Leader(ReplicaState& state, ReadQueue& local_reads)
    : state_(state),
      term_start_{state.term, state.log.GetLastIndex() + 1},
      replicator_(state),
      read_rounds_(state, replicator_, local_reads, term_start_.index) {
  state_.AppendEntry({state_.term, EntryType::kNoOp, {}});
  replicator_.UpdateFollowers();
  start_time_ = state_.environment.Now();
}

void Leader::Propose(std::string_view command) {
  // The log must stop growing during a transfer, or the target could never catch up.
  if (transfer_target_ != kNoNode) return AppendBytes(command, held_commands_);
  state_.AppendEntry({state_.term, EntryType::kCommand, command});
}

void Leader::StepTowardVoters(const std::vector<NodeId>& voters, const FailureDomains& domains) {
  // A change is safe only after the last one and an entry of this term committed.
  const MembershipRecord& latest = state_.log.GetLatestMembership();
  if (state_.commit_index < std::max(latest.position.index, term_start_.index) ||
      transfer_target_ != kNoNode || !state_.IsVoter()) {
    return;
  }
  const std::optional<Membership> next =
      PlanMembershipChange(latest.membership, voters, domains, state_.self,
                           [&](NodeId node) { return IsCurrent(node); });
  if (!next) {
    const Membership& current = latest.membership;
    const auto [outgoing, incoming] = current.replacement;
    const bool is_next_to_leave =
        current.IsJoint() ? state_.self == outgoing || state_.self == incoming
                          : current.learners.empty() && current.voters.size() == voters.size() + 1;
    must_leave_ = is_next_to_leave && !ContainsNode(voters, state_.self);
    if (must_leave_) TransferLeadership(kNoNode);
    must_leave_ = false;
    return;
  }
  if (next->IsJoint()) RIDGEWAY_COVER("raft.joint_membership");
  for (const Progress& follower : replicator_.GetFollowers()) {
    if (!IsMember(*next, follower.node)) removed_member_ = follower.node;
  }
  state_.AppendEntry({state_.term, EntryType::kMembership, EncodeMembership(*next)});
  replicator_.UpdateFollowers();
}

void Leader::TransferLeadership(NodeId target) {
  if (transfer_target_ != kNoNode) return;
  // In an idle group, only a new entry shows whose disk still syncs. On a disk that is always slow,
  // the sync of that entry would count as the next stall, and the entries would never end.
  if (state_.conditions.is_disk_stalled &&
      state_.GetSyncAllowance() < state_.options.disk_stall_timeout &&
      state_.log.GetDurableIndex() == state_.log.GetLastIndex()) {
    state_.AppendEntry({state_.term, EntryType::kNoOp, {}});
  }
  const Progress* follower =
      target == kNoNode ? FindBestTransferTarget() : replicator_.FindFollower(target);
  if (follower == nullptr || !IsTransferTarget(*follower)) return;
  transfer_target_ = follower->node;
  // Only a transfer that must succeed gets more time. In a burst, the others had better time out.
  const TimePoint now = state_.environment.Now();
  if (!(must_leave_ || state_.conditions.has_local_fault) ||
      now >= transfer_deadline_ + kCatchUpAllowanceLifetime) {
    catch_up_allowance_ = {};
  }
  transfer_deadline_ =
      now + state_.options.election_timeout / 2 +
      std::min(state_.GetSyncAllowance() + catch_up_allowance_, kMaxTransferAllowance);
  is_timeout_now_sent_ = false;
}

bool Leader::RecordPeerBoot(NodeId sender, uint64_t boot_nonce) {
  Progress* follower = replicator_.FindFollower(sender);
  if (follower == nullptr) return true;
  const TimePoint now = follower->message_time = state_.environment.Now();
  follower->is_muted = false;
  if (std::exchange(follower->boot_nonce, boot_nonce) == boot_nonce) return true;
  restart_expiry_ = now + 2 * kOutageTimeoutFactor * state_.options.election_timeout;
  return !MayRestartHideTerm(now);
}

void Leader::HandleAppendReply(NodeId sender, const Message& reply) {
  Progress* follower = replicator_.FindFollower(sender);
  if (follower == nullptr) return;
  const LogIndex previous_quorum_index = follower->quorum_index;
  follower->HandleReply(reply, state_.log);
  follower->is_active = true;
  follower->reply_time = state_.environment.Now();
  if (reply.HasFlag(kRecovering)) {
    has_recovering_voter_ |= ContainsNode(state_.GetVoters(), sender);
    return;
  }
  follower->quorum_time = follower->reply_time;
  if (follower->quorum_index > previous_quorum_index) AdvanceCommitIndex();
}

void Leader::HandlePeerDisconnected(NodeId peer) {
  Progress* follower = replicator_.FindFollower(peer);
  if (follower == nullptr) return;
  follower->is_active = false;
  follower->StartProbing();
}

void Leader::AdvanceCommitIndex() {
  const LogIndex own_index = IsBugInjected("acknowledge_before_sync")
                                 ? state_.log.GetLastIndex()
                                 : state_.log.GetDurableIndex();
  const LogIndex index = GetQuorumValue(state_.GetMembership(), [&](NodeId voter) {
    return voter == state_.self ? own_index : replicator_.FindFollower(voter)->quorum_index;
  });
  // A majority does not protect an entry of an earlier term from being overwritten.
  if (index < term_start_.index && !IsBugInjected("commit_old_term")) return;
  // Clients learn a committed membership together with its index, and a follower refuses their
  // reads until it knows of that commit. So it does not wait for the next append or heartbeat.
  const LogIndex membership_index = state_.log.GetLatestMembership().position.index;
  if (state_.commit_index < membership_index && membership_index <= index) {
    for (Progress& follower : replicator_.GetFollowers()) follower.is_reply_needed = true;
  }
  state_.AdvanceCommitIndex(index);
  NotifyRemovedMember();
}

LogIndex Leader::GetIndexOnAllVoters() const {
  LogIndex index = state_.log.GetDurableIndex();
  for (const Progress& follower : replicator_.GetFollowers()) {
    if (std::ranges::binary_search(state_.GetVoters(), follower.node)) {
      index = std::min(index, follower.match_index);
    }
  }
  return index;
}

std::vector<NodeId> Leader::ListLaggingVoters() const {
  std::vector<NodeId> voters;
  for (const Progress& follower : replicator_.GetFollowers()) {
    if (ContainsNode(state_.GetVoters(), follower.node) &&
        !follower.HasCaughtUpTo(lag_threshold_index_)) {
      voters.push_back(follower.node);
    }
  }
  return voters;
}

bool Leader::Tick() {
  // Such a leader serves nothing. It was elected only to pass its log to the voters.
  if (!state_.IsVoter() && state_.commit_index >= term_start_.index) return false;
  const TimePoint now = state_.environment.Now();
  if (DetectPossibleRollback(now)) return false;
  const bool may_suspect = now >= state_.conditions.suspicion_time;
  const TimePoint unresponsive_since =
      now - state_.options.election_timeout - state_.GetCongestionAllowance();
  current_threshold_index_ = std::exchange(tick_commit_index_, state_.commit_index);
  if (period_start_time_ <= unresponsive_since && state_.commit_index >= term_start_.index) {
    period_start_time_ = now;
    lag_threshold_index_ = std::exchange(period_commit_index_, state_.commit_index);
  }
  for (Progress& follower : replicator_.GetFollowers()) {
    follower.is_reply_needed = true;
    follower.is_muted =
        MayRestartHideTerm(now) && follower.message_time < now - state_.options.election_timeout;
    if (follower.is_muted || (may_suspect && follower.reply_time < unresponsive_since))
      HandlePeerDisconnected(follower.node);
  }
  // Only a follower that is ahead of this disk qualifies, so a stall of all disks moves nothing.
  if (state_.conditions.is_disk_stalled) {
    RIDGEWAY_COVER("raft.leader_disk_stalled");
    TransferLeadership(kNoNode);
  }
  if (state_.conditions.avoids_leadership || state_.conditions.is_disk_full) {
    TransferLeadership(kNoNode);
  }
  return !may_suspect || HasRecentQuorum(now);
}

// While this leader was paused or lacked a quorum, the others may have used a later term. A voter
// that has been rolled back since could complete a quorum for this term, and no election would skip
// the forgotten one. Of three voters, it cannot leave recovery before it has reached this leader or
// its witness. Of more, it can, so the leader steps down when it sees a follower's new boot. A
// silent follower may have restarted unseen, and appends would make it drop its term skip. So it is
// muted. After a pause, the queued messages of a former boot would hide that silence.
bool Leader::DetectPossibleRollback(TimePoint now) {
  const Duration min_outage = kOutageTimeoutFactor * state_.options.election_timeout;
  const bool has_recovering_voter = std::exchange(has_recovering_voter_, false);
  const bool was_paused = std::exchange(last_tick_time_, now) < now - min_outage;
  if (was_paused || GetQuorumTime(now) < now - min_outage) {
    // Replies that were queued during the outage can hide its continuation for `min_outage`.
    outage_expiry_ = now + 2 * min_outage;
  }
  return (now < outage_expiry_ && has_recovering_voter) ||
         (MayRestartHideTerm(now) && (was_paused || now < restart_expiry_));
}

bool Leader::MayRestartHideTerm(TimePoint now) const {
  return now < outage_expiry_ && state_.GetVoters().size() > 3;
}

TimePoint Leader::GetContactTime(NodeId voter, TimePoint now) {
  return voter == state_.self ? now : replicator_.FindFollower(voter)->quorum_time;
}

TimePoint Leader::GetQuorumTime(TimePoint now) {
  return GetQuorumValue(state_.GetMembership(),
                        [&](NodeId voter) { return GetContactTime(voter, now); });
}

// Stepping down helps only if the other voters can elect a leader. If the last quorum already had
// no spare voter, they probably cannot, and an election would need the same slow follower.
bool Leader::HasRecentQuorum(TimePoint now) {
  const TimePoint quorum_time = GetQuorumTime(now);
  const Duration timeout = state_.options.election_timeout + state_.GetCongestionAllowance();
  if (quorum_time >= now - timeout) return true;
  const bool can_others_elect = HasQuorum(state_.GetMembership(), [&](NodeId voter) {
    return voter != state_.self &&
           GetContactTime(voter, now) > std::max(quorum_time - timeout, start_time_);
  });
  return !can_others_elect && quorum_time >= now - kMinimalQuorumTimeoutFactor * timeout;
}

void Leader::Flush() {
  if (transfer_target_ != kNoNode) AdvanceTransfer();
  replicator_.Flush();
}

// A learner must also hold the entry that added it, or a delayed kRemoval could destroy a voter.
bool Leader::IsCurrent(NodeId node) {
  if (node == state_.self) return true;
  const Progress* follower = replicator_.FindFollower(node);
  return follower != nullptr &&
         follower->HasCaughtUpTo(
             std::max(current_threshold_index_, state_.log.GetLatestMembership().position.index));
}

bool Leader::IsTransferTarget(const Progress& follower) const {
  const bool accepts_slow_disk =
      must_leave_ || (state_.GetSyncAllowance() > 0ns && !state_.conditions.is_disk_stalled);
  return follower.is_active && follower.HasFlag(kCanLead) &&
         (accepts_slow_disk || !follower.HasFlag(kDiskSlow)) &&
         follower.match_index >= current_threshold_index_ &&
         ContainsNode(state_.GetVoters(), follower.node) &&
         (!state_.conditions.is_disk_stalled ||
          follower.match_index > state_.log.GetDurableIndex());
}

const Progress* Leader::FindBestTransferTarget() const {
  const Progress* best = nullptr;
  for (const Progress& follower : replicator_.GetFollowers()) {
    if (!IsTransferTarget(follower)) continue;
    if (best == nullptr || follower.match_index > best->match_index) best = &follower;
  }
  return best;
}

void Leader::AdvanceTransfer() {
  if (state_.environment.Now() >= transfer_deadline_) {
    RIDGEWAY_COVER("raft.transfer_aborted");
    transfer_target_ = kNoNode;
    if (!is_timeout_now_sent_) {
      catch_up_allowance_ = std::min(2 * catch_up_allowance_ + state_.options.election_timeout / 2,
                                     kMaxTransferAllowance);
    }
    const std::string commands = std::exchange(held_commands_, {});
    for (ByteReader reader(commands); !reader.empty();) Propose(reader.ReadBytes());
    return;
  }
  // Waiting for the commit too lets the leader answer every proposal that is in its log.
  const LogIndex last_index = state_.log.GetLastIndex();
  if (is_timeout_now_sent_ || state_.commit_index < last_index ||
      replicator_.FindFollower(transfer_target_)->match_index < last_index) {
    return;
  }
  is_timeout_now_sent_ = true;
  state_.Send(transfer_target_, {.type = MessageType::kTimeoutNow});
}

void Leader::NotifyRemovedMember() {
  if (removed_member_ == kNoNode ||
      state_.commit_index < state_.log.GetLatestMembership().position.index) {
    return;
  }
  std::string payload;
  AppendMembershipRecord(state_.GetCommittedMembership(), payload);
  state_.Send(std::exchange(removed_member_, kNoNode),
              {.type = MessageType::kRemoval, .payload = payload});
}

}  // namespace ridgeway::raft
