#include "raft/core/consensus.h"

#include "base/coverage.h"
#include "raft/incarnation.h"

namespace ridgeway::raft {

Consensus::Consensus(NodeId self, GroupId group, const Options& options, Environment& environment,
                     const PersistentState& persistent)
    : state_(self, group, options, environment, persistent), recovery_(std::in_place, state_) {}

void Consensus::Bootstrap(const std::vector<NodeId>& voters, const LogStart& start) {
  if (state_.term != 0 || state_.metadata.vote_floor.position != LogPosition{}) return;
  Membership membership;
  for (const NodeId voter : voters) InsertNode(membership.voters, voter);
  const uint64_t term = GetFirstTerm(start.incarnation) + 1;
  // The command comes first, so that no crash leaves a voter that can lead without it.
  if (!start.command.empty()) state_.AppendEntry({term, EntryType::kCommand, start.command});
  state_.AppendEntry({term, EntryType::kMembership, EncodeMembership(membership)});
  state_.AdvanceCommitIndex(state_.log.GetLastIndex());
  state_.BecomeFollower(term);
  is_preferred_leader_ = voters.front() == state_.self;
  election_.RestartTimeout();
}

void Consensus::Reform(uint64_t incarnation, std::string_view first_command,
                       LogIndex first_overwritten_index) {
  if (GetIncarnation(state_.term) >= incarnation) return;
  RIDGEWAY_COVER("raft.group_reformed");
  state_.BecomeFollower(GetFirstTerm(incarnation));
  UpdateLeader();
  // After a divergence, the overwritten entries may be the acknowledged ones.
  if (first_overwritten_index > state_.commit_index &&
      first_overwritten_index <= state_.log.GetLastIndex() && state_.MayDiscardEntries() &&
      state_.conflicts.empty()) {
    RIDGEWAY_COVER("raft.overwritten_entries_discarded");
    state_.log.TruncateFrom(first_overwritten_index);
  }
  // The command comes first, so that no crash leaves a voter that can lead without it.
  state_.AppendEntry({state_.term, EntryType::kCommand, first_command});
  state_.AppendEntry(
      {state_.term, EntryType::kMembership, EncodeMembership({.voters = {state_.self}})});
  state_.AdvanceCommitIndex(state_.log.GetLastIndex());
  state_.SaveHardState();
  recovery_.reset();
  state_.is_recovering = false;
  state_.metadata.divergence = Divergence::kNone;
  state_.metadata.is_state_mismatched = state_.conditions.is_state_mismatched = false;
  state_.conflicts.clear();
  SetTrustedEpoch(state_.environment.GetDiskEpoch());
  election_.ScheduleCampaign({});
}

void Consensus::HandleMessage(NodeId sender, const Message& message) {
  if (state_.HasDiverged()) return;
  switch (message.type) {
    case MessageType::kRollbackNotice:
      if (leader_) break;
      state_.metadata.divergence = Divergence::kSuspected;
      state_.SaveMetadata();
      break;
    case MessageType::kPreVote:
    case MessageType::kVote:
      state_.last_contact = sender;
      election_.HandleVoteRequest(sender, message);
      break;
    case MessageType::kPreVoteReply:
    case MessageType::kVoteReply:
      election_.HandleVoteReply(sender, message);
      break;
    case MessageType::kRecoveryReply:
      if (recovery_ && message.nonce == recovery_->GetNonce()) {
        recovery_->HandleRecoveryReply(sender, message);
      }
      break;
    case MessageType::kPositionRequest:
      position_rounds_.HandleRequest(sender, message);
      break;
    case MessageType::kPositionReply:
      position_rounds_.HandleReply(sender, message);
      break;
    case MessageType::kAppend:
    case MessageType::kAppendReply:
    case MessageType::kTimeoutNow:
    case MessageType::kReadRequest:
    case MessageType::kReadReply:
    case MessageType::kConfirmRequest:
    case MessageType::kConfirmReply:
      if (ShowsConflict(sender, message)) return state_.RecordConflict(sender, message.term);
      AdoptTerm(message.term);
      if (message.term == state_.term) {
        HandleCurrentTermMessage(sender, message);
      } else if (message.type == MessageType::kAppend ||
                 message.type == MessageType::kConfirmRequest) {
        RejectEarlierLeader(sender);
      }
      break;
    default:
      break;
  }
  UpdateLeader();
}

bool Consensus::RecordPeerBoot(NodeId sender, uint64_t boot_nonce) {
  if (!leader_ || leader_->RecordPeerBoot(sender, boot_nonce)) return false;
  RIDGEWAY_COVER("raft.restart_ends_leadership");
  StepDown();
  election_.ScheduleCampaign({});
  return true;
}

// Neither history may adopt a term of the other, so this precedes the comparison of terms.
bool Consensus::ShowsConflict(NodeId sender, const Message& message) const {
  const auto known = state_.conflicts.find(sender);
  if (known != state_.conflicts.end() && known->second.term == message.term) return true;
  if (message.type != MessageType::kAppend ||
      GetIncarnation(message.term) != GetIncarnation(state_.term)) {
    return false;
  }
  return message.term >= state_.term
             ? state_.ConflictsWith(message.position)
             : state_.ConflictsWithEarlierLeader(message.term, message.commit_index);
}

void Consensus::RejectEarlierLeader(NodeId leader) {
  // The other voters could elect without this one in the term after that of a conflicting peer.
  if (!state_.conflicts.empty() && state_.leader == kNoNode) AdoptTerm(state_.last_skipped_term);
  state_.Send(leader, {.type = MessageType::kAppendReply, .flags = kRejected | kRecovering});
}

void Consensus::HandleCurrentTermMessage(NodeId sender, const Message& message) {
  if (leader_) {
    if (message.type == MessageType::kAppendReply) {
      leader_->HandleAppendReply(sender, message);
    } else if (message.type == MessageType::kReadRequest) {
      leader_->GetReadRounds().HandleRequest(sender, message);
    } else if (message.type == MessageType::kConfirmReply) {
      leader_->GetReadRounds().HandleConfirmReply(sender, message);
    }
  } else if (message.type == MessageType::kAppend) {
    state_.last_contact = sender;
    election_.HandleLeaderContact(sender);
    follower_.HandleAppend(message);
  } else if (message.type == MessageType::kConfirmRequest) {
    // It postpones no election: a datagram may arrive after the news of its sender's crash.
    follower_.HandleConfirmRequest(sender, message);
  } else if (message.type == MessageType::kReadReply) {
    HandleReadReply(sender, message);
  } else if (message.type == MessageType::kTimeoutNow) {
    election_.HandleTimeoutNow();
  }
}

void Consensus::HandleReadReply(NodeId leader, const Message& reply) {
  follower_.LearnCommitIndex(reply.commit_index);
  if (reply.nonce == reads_.GetNonce()) {
    reads_.HandleReadIndex(reply.sequence, reply.index);
  } else if (recovery_ && reply.nonce == recovery_->GetNonce()) {
    recovery_->HandleLeaderConfirmation(leader, reply);
  }
}

void Consensus::HandleDurable(LogSequence sequence) {
  state_.HandleDurable(sequence);
  if (leader_) leader_->AdvanceCommitIndex();
}

void Consensus::HandlePeerDisconnected(NodeId peer) {
  if (leader_) {
    leader_->HandlePeerDisconnected(peer);
  } else if (peer == state_.leader) {
    election_.HandleLeaderLoss();
  }
}

void Consensus::Tick() {
  state_.SaveCommitIndex();
  TrimIdleCache();
  if (state_.leader != kNoNode) {
    std::erase_if(state_.conflicts, [this](const auto& entry) {
      return state_.environment.Now() >= entry.second.time + kConflictLifetime;
    });
  }
  if (!leader_ || leader_->Tick()) return;
  RIDGEWAY_COVER("raft.leader_lost_quorum");
  StepDown();
  // The pre-vote also tells any follower that still hears this node that it no longer leads.
  election_.ScheduleCampaign({});
}

void Consensus::TrimIdleCache() {
  const LogIndex last_index = state_.log.GetLastIndex();
  idle_tick_count_ =
      std::exchange(last_index_at_tick_, last_index) == last_index ? idle_tick_count_ + 1 : 0;
  if (idle_tick_count_ == kCacheIdleTickCount) {
    state_.log.TrimCache(state_.conditions.applied_index, 0);
  }
}

void Consensus::Flush() {
  AdvanceRecovery();
  election_.Advance();
  UpdateLeader();
  FlushReads();
  if (leader_) {
    leader_->Flush();
  } else {
    follower_.Flush();
  }
  state_.log.TrimCache(state_.conditions.applied_index, state_.options.max_cached_bytes);
}

void Consensus::FlushReads() {
  SendReadRequest();
  if (leader_) leader_->GetReadRounds().Advance();
}

TimePoint Consensus::GetDeadline() const {
  const TimePoint deadline =
      std::min(reads_.GetDeadline(), leader_ ? leader_->GetDeadline() : election_.GetDeadline());
  return recovery_ ? std::min(deadline, recovery_->GetDeadline()) : deadline;
}

void Consensus::AdoptSnapshot(LogPosition position, const MembershipRecord& membership) {
  if (position.index <= state_.log.GetBase().index) return;
  const bool keeps_later_entries = state_.log.Contains(position);
  // The metadata carries the membership, so that a replica with a damaged snapshot still knows it.
  state_.metadata.membership = membership;
  state_.environment.WriteMetadata(state_.metadata);
  if (position.term > state_.term || (leader_ && !keeps_later_entries)) {
    state_.BecomeFollower(std::max(state_.term, position.term));
    UpdateLeader();
  }
  state_.environment.WriteBase(position, keeps_later_entries);
  if (keeps_later_entries) {
    state_.log.Compact(position);
  } else {
    state_.log = EntryLog(position, membership);
  }
  state_.AdvanceCommitIndex(position.index);
}

void Consensus::AdoptTerm(uint64_t term) {
  if (term <= state_.term) return;
  state_.BecomeFollower(term);
  election_.RestartTimeout();
  UpdateLeader();
}

void Consensus::LearnCommittedPosition(LogPosition position) {
  if (state_.log.Contains(position)) state_.AdvanceCommitIndex(position.index);
}

void Consensus::StepDown() {
  state_.BecomeFollower(state_.term);
  UpdateLeader();
}

void Consensus::RestartRecovery() {
  StepDown();
  recovery_.emplace(state_);
}

void Consensus::SetStateMismatched(bool is_mismatched, bool may_store) {
  // The state machine starts to lead only at the start of a term.
  if (std::exchange(state_.conditions.is_state_mismatched, is_mismatched) && !is_mismatched &&
      leader_) {
    StepDown();
  }
  const bool is_stored = is_mismatched && may_store;
  if (std::exchange(state_.metadata.is_state_mismatched, is_stored) != is_stored) {
    state_.SaveMetadata();
  }
}

void Consensus::SetTrustedEpoch(uint64_t epoch) {
  state_.metadata.trusted_epoch = epoch;
  state_.SaveMetadata();
}

bool Consensus::PrepareToDiscardEntries(NodeId sender, uint64_t sender_term,
                                        const MembershipRecord& history) {
  const bool has_conflict = !state_.MayDiscardEntries() ||
                            (GetIncarnation(history.position.term) == GetIncarnation(state_.term) &&
                             state_.ConflictsWithAny(history.term_boundaries));
  if (has_conflict) state_.RecordConflict(sender, sender_term);
  return !has_conflict;
}

void Consensus::AdvanceRecovery() {
  if (state_.HasDiverged()) recovery_.reset();
  if (!recovery_) return;
  recovery_->Advance();
  if (state_.is_recovering) return;
  recovery_.reset();
  if (std::exchange(is_preferred_leader_, false) || state_.GetVoters().size() == 1) {
    if (state_.leader == kNoNode) election_.ScheduleCampaign({});
  }
}

void Consensus::SendReadRequest() {
  const std::optional<ReadQueue::Request> due = reads_.TakeRequest();
  if (!due) return;
  const Message request{.type = MessageType::kReadRequest,
                        .flags = GetFlagIf(state_.is_recovering, kRecovering),
                        .sequence = due->ticket,
                        .nonce = reads_.GetNonce()};
  if (leader_) return leader_->GetReadRounds().HandleRequest(state_.self, request);
  if (state_.leader != kNoNode) state_.SendReadMessage(state_.leader, request, due->is_retry);
  if (due->is_leader_unresponsive) position_rounds_.StartRound(due->ticket, due->is_retry);
}

// Makes `leader_` agree with the role.
void Consensus::UpdateLeader() {
  if (state_.role != Role::kLeader) {
    leader_.reset();
  } else if (!leader_) {
    state_.ClearSuspectedDivergence();
    leader_.emplace(state_, reads_);
  }
}

}  // namespace ridgeway::raft
