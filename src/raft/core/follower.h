#pragma once

#include <map>
#include <string>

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
    // Encoded appends beyond the end of the log, by the index that precedes them. Datagrams and the
    // connection overtake each other, so the gap often closes before the next Flush.
    std::multimap<LogIndex, std::string> early_appends;
    size_t early_bytes = 0;
  };

  Session& GetSession();
  void ProcessAppend(const Message& append);
  void AppendEntries(const Message& append);
  void Reject(const Message& append);
  LogIndex GetAcknowledgeableIndex();
  uint16_t GetReplyFlags() const;

  ReplicaState& state_;
  Session session_;
};

}  // namespace ridgeway::raft
