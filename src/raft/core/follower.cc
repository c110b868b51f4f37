#include "raft/core/follower.h"

#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway::raft {

void Follower::HandleAppend(const Message& append) {
  Session& session = GetSession();
  if (append.position.index <= state_.log.GetLastIndex() ||
      session.early_bytes + append.payload.size() >= state_.options.max_append_bytes) {
    return ProcessAppend(append);
  }
  RIDGEWAY_COVER("raft.append_arrived_early");
  std::string& encoded = session.early_appends.emplace(append.position.index, "")->second;
  AppendMessage(append, encoded);
  session.early_bytes += encoded.size();
}

void Follower::ProcessAppend(const Message& append) {
  Session& session = GetSession();
  if (state_.leader == kNoNode) return;  // An earlier append has shown a conflict.
  if (state_.ConflictsWith(append.position))
    return state_.RecordConflict(state_.leader, append.term);
  // Committed entries match those of the leader, and may be compacted already.
  if (append.position.index > state_.commit_index && !state_.log.Contains(append.position)) {
    return Reject(append);
  }
  AppendEntries(append);
  if (state_.leader == kNoNode) return;
  if (append.HasFlag(kSyncRequested)) state_.environment.SyncWritesNow();
  session.is_reply_due |= append.HasFlag(kReplyRequested);
  LearnCommitIndex(append.commit_index);
}

void Follower::HandleConfirmRequest(NodeId leader, const Message& request) {
  if (state_.is_recovering) return;  // It may have forgotten a later term.
  state_.Send(leader, {.type = MessageType::kConfirmReply,
                       .flags = request.GetDatagramFlag(),
                       .sequence = request.sequence,
                       .nonce = request.nonce});
}

void Follower::LearnCommitIndex(LogIndex commit_index) {
  Session& session = GetSession();
  session.leader_commit_index = std::max(session.leader_commit_index, commit_index);
  state_.AdvanceCommitIndex(std::min(session.leader_commit_index, session.matched_index));
}

void Follower::Flush() {
  if (state_.leader == kNoNode) return;
  Session& session = GetSession();
  session.early_bytes = 0;
  for (const auto& [previous_index, encoded] : std::exchange(session.early_appends, {})) {
    ByteReader reader(encoded);
    ProcessAppend(ReadMessage(reader));
  }
  if (state_.leader == kNoNode) return;
  const LogIndex index = GetAcknowledgeableIndex();
  if (!session.is_reply_due && index <= session.acknowledged_index) return;
  // A later acknowledgement, or the reply to the next heartbeat, replaces a lost one.
  const uint16_t datagram_flag = GetFlagIf(!session.is_reply_due, kDatagram);
  session.is_reply_due = false;
  session.acknowledged_index = index;
  state_.Send(state_.leader, {.type = MessageType::kAppendReply,
                              .flags = static_cast<uint16_t>(GetReplyFlags() | datagram_flag),
                              .position = {.index = session.matched_index},
                              .index = index});
}

Follower::Session& Follower::GetSession() {
  if (session_.term != state_.term) session_ = {.term = state_.term};
  // The installation of a snapshot may have discarded the log.
  session_.matched_index = std::min(session_.matched_index, state_.log.GetLastIndex());
  return session_;
}

void Follower::AppendEntries(const Message& append) {
  LogIndex index = append.position.index;
  for (ByteReader reader(append.payload); !reader.empty();) {
    const EntryView entry = ReadEntry(reader);
    if (++index <= state_.commit_index) {
      if (state_.ConflictsWith({entry.term, index}))
        return state_.RecordConflict(state_.leader, append.term);
      continue;
    }
    if (index <= state_.log.GetLastIndex()) {
      if (state_.log.Contains({entry.term, index})) continue;
      if (!state_.MayDiscardEntries()) return state_.RecordConflict(state_.leader, append.term);
      RIDGEWAY_COVER("raft.log_truncated");
      state_.log.TruncateFrom(index);
    }
    if (entry.type == EntryType::kMembership) {  // The commit index is stored with it.
      session_.matched_index = std::max(session_.matched_index, index - 1);
      LearnCommitIndex(append.commit_index);
    }
    state_.AppendEntry(entry);
  }
  session_.matched_index = std::max(session_.matched_index, index);
  if (index == state_.log.GetLastIndex()) state_.ClearSuspectedDivergence();
}

void Follower::Reject(const Message& append) {
  const LogIndex hint_index =
      std::max(state_.log.FindPossibleMatch(append.position), state_.commit_index);
  state_.Send(state_.leader, {.type = MessageType::kAppendReply,
                              .flags = static_cast<uint16_t>(GetReplyFlags() | kRejected),
                              .position = state_.log.GetPosition(hint_index),
                              .index = append.position.index});
}

LogIndex Follower::GetAcknowledgeableIndex() {
  // Withholding acknowledgements closes the leader's window, which bounds the unapplied entries.
  // It also delays the promotion of a learner, whose reads would wait for those entries.
  if (state_.GetApplyBacklogBytes() > state_.options.max_apply_backlog_bytes ||
      (!state_.IsVoter() && state_.IsBehindInApply())) {
    RIDGEWAY_COVER("raft.acknowledgement_withheld");
    return session_.acknowledged_index;
  }
  if (IsBugInjected("acknowledge_before_sync")) return session_.matched_index;
  return std::min(session_.matched_index, state_.log.GetDurableIndex());
}

uint16_t Follower::GetReplyFlags() const {
  return GetFlagIf(state_.is_recovering, kRecovering) |
         GetFlagIf(state_.conditions.needs_snapshot, kNeedsSnapshot) |
         GetFlagIf(state_.conditions.is_disk_full, kDiskFull) |
         GetFlagIf(state_.conditions.is_disk_stalled, kDiskStalled) |
         GetFlagIf(state_.conditions.is_disk_slow, kDiskSlow) |
         GetFlagIf(state_.options.max_inflight_bytes < Options().max_inflight_bytes, kSmallWindow) |
         GetFlagIf(state_.conditions.is_append_buffer_full, kAppendBufferFull) |
         GetFlagIf(state_.CanCampaign() && !state_.IsBehindInApply() &&
                       !state_.conditions.declines_transfers,
                   kCanLead);
}

}  // namespace ridgeway::raft
