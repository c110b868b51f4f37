#pragma once

#include <vector>

#include "raft/core/replica_state.h"

namespace ridgeway::raft {

// Every replica starts with a disk that may be old, and counts toward no quorum until one of these
// holds:
//
// 1. Its disk epoch is unchanged, and no peer that it reaches (at least one) saw a later state.
//    It is then taken to have forgotten nothing; see Divergence for the case that it has.
// 2. Every other voter has reported its term and its last position. Their maxima bound what this
//    replica may have voted for and acknowledged. If their disks may be old too, the group may have
//    other voters by now, so the replica also waits for a newer cluster map, and for its voters.
// 3. A quorum without this replica has confirmed a leader, whose term and log give the same bounds.
//
// The bounds become GroupMetadata::abstention_term and vote_floor.
class Recovery {
 public:
  // `witness` is the node that has shown the disk to be old, if any.
  explicit Recovery(ReplicaState& state, NodeId witness = kNoNode);

  uint64_t GetNonce() const { return nonce_; }
  TimePoint GetDeadline() const { return next_query_time_; }

  // Sends the queries that are due. Clears ReplicaState::is_recovering when the evidence suffices.
  void Advance();

  // Each requires a reply with this object's nonce; the second also one of the current term.
  void HandleRecoveryReply(NodeId sender, const Message& reply);
  void HandleLeaderConfirmation(NodeId leader, const Message& reply);

 private:
  KnownPosition GetNewestPosition() const;
  bool MayHaveObsoleteVoters() const;
  std::vector<NodeId> ListRequiredPeers() const;
  void SendQueries();
  void TrustDisk(const std::vector<NodeId>& peers);
  void Finish(uint64_t abstention_term, const KnownPosition& vote_floor);

  ReplicaState& state_;
  const NodeId witness_;
  const uint64_t nonce_;
  const TimePoint start_time_;
  TimePoint next_query_time_;
  TimePoint first_reply_time_;
  std::vector<NodeId> responders_;
  bool has_untrusted_responder_ = false;
  bool has_conflicting_nonmember_ = false;  // Its intact disk has another committed history.
  uint64_t max_term_ = 0;
  KnownPosition newest_report_;
};

}  // namespace ridgeway::raft
