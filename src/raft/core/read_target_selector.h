#pragma once

#include "raft/core/replicator.h"

namespace ridgeway::raft {

// Chooses the followers to which a leader sends its read rounds (Progress::is_read_target). Now and
// then a round goes to all voters, and those that complete its quorum become the targets. A voter
// that replies almost as fast replaces a target if it can confirm more of this node's groups in one
// datagram, or else if its id follows this node's more closely, which spreads the work evenly.
class ReadTargetSelector {
 public:
  ReadTargetSelector(ReplicaState& state, Replicator& replicator)
      : state_(state), replicator_(replicator) {}

  // Called before `round` is sent.
  void HandleRoundStart(uint64_t round, bool is_overdue);

  // Called after the `read_round` of `follower` has grown, before the quorum is counted.
  void HandleReply(Progress& follower);

  void HandleRoundConfirmed(uint64_t round);

 private:
  bool IsPreferred(NodeId node, NodeId other_node) const;

  ReplicaState& state_;
  Replicator& replicator_;
  bool is_selecting_ = false;
  uint64_t selection_round_ = 0;
  TimePoint selection_time_;  // When the last selection ended.
};

}  // namespace ridgeway::raft
