#pragma once

#include "raft/core/replica_state.h"

namespace ridgeway::raft {

// Accepts the entries of one term's leader, and acknowledges them.
class Follower {
 public:
  explicit Follower(ReplicaState& state) : state_(state) {}

  // Each requires a message from the leader of the current term.
  void HandleAppend(const Message& append);
  void HandleConfirmRequest(NodeId leader, const Message& request);

  // Commits up to the leader's `commit_index`, as far as the log is known to match.
  void LearnCommitIndex(LogIndex commit_index);

  // Sends at most one acknowledgement, for everything since the last call.
  void Flush();

 private:
  // What this replica knows about the leader of `term`.
  struct Session {
    uint64_t term = 0;
    LogIndex matched_index = 0;
    LogIndex acknowledged_index = 0;
    LogIndex leader_commit_index = 0;
    bool is_reply_due = false;
  };

  Session& GetSession();
  void AppendEntries(const Message& append);
  void Reject(const Message& append);
  LogIndex GetAcknowledgeableIndex();
  uint16_t GetReplyFlags() const;

  ReplicaState& state_;
  Session session_;
};

}  // namespace ridgeway::raft
