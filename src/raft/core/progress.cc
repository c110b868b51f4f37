#include "raft/core/progress.h"

#include "base/coverage.h"

namespace ridgeway::raft {

void Progress::HandleReply(const Message& reply, const EntryLog& log) {
  reply_flags = reply.flags;
  if (reply.HasFlag(kRejected)) return HandleRejection(reply, log);
  const LogIndex matched_index = reply.position.index;
  if (matched_index > log.GetLastIndex() || reply.index > matched_index) return;
  match_index = std::max(match_index, reply.index);
  if (!reply.HasFlag(kRecovering)) quorum_index = std::max(quorum_index, reply.index);
  inflights.FreeUpTo(match_index);
  if (matched_index + 1 >= next_index) {
    next_index = matched_index + 1;
    is_probing = false;
  }
}

void Progress::StartProbing() {
  is_probing = true;
  inflights = {};
}

void Progress::HandleRejection(const Message& reply, const EntryLog& log) {
  // Index 0 matches every log, so it marks a reply to an append of an earlier term.
  if (reply.index == 0 || (is_probing && reply.index + 1 != next_index)) return;
  const LogIndex possible_match = log.FindPossibleMatch(reply.position);
  // Either the follower's disk went back or this reply was delayed. A lower index is always safe.
  if (possible_match < match_index) {
    RIDGEWAY_COVER("raft.follower_log_regressed");
    match_index = possible_match;
    quorum_index = std::min(quorum_index, possible_match);
  }
  resend_index = log.GetLastIndex();
  next_index = std::min(next_index, possible_match + 1);
  is_reply_needed = true;
  StartProbing();
}

}  // namespace ridgeway::raft
