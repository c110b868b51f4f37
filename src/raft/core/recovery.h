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
//    replica may have voted for and acknowledged. Copies may all have forgotten the same entries,
//    so an unverified copy also requires that each quorum has a responder that is none.
// 3. A quorum without this replica has confirmed a leader, whose term and log give the same bounds.
//
// The bounds become GroupMetadata::abstention_term and vote_floor.
class Recovery {
 public:
  explicit Recovery(ReplicaState& state);

  uint64_t GetNonce() const { return nonce_; }
  TimePoint GetDeadline() const { return next_query_time_; }

  // True if the replica is an unverified copy, and has waited longer than a recovery takes.
  bool IsBlockedAsCopy() const;

  // Sends the queries that are due. Clears ReplicaState::is_recovering when the evidence suffices.
  void Advance();

  // Each requires a reply with this object's nonce; the second also one of the current term.
  void HandleRecoveryReply(NodeId sender, const Message& reply);
  void HandleLeaderConfirmation(NodeId leader, const Message& reply);

 private:
  KnownPosition GetNewestPosition() const;
  std::vector<NodeId> ListRequiredPeers() const { return GetNewestPosition().voters; }
  bool MayQuorumHaveRestarted(const std::vector<NodeId>& voters) const;
  void SendQueries();
  void TrustDisk(const std::vector<NodeId>& peers);
  void SkipForgottenTerms();
  void Finish(uint64_t abstention_term, const KnownPosition& vote_floor);

  ReplicaState& state_;
  const bool is_new_replica_;
  const uint64_t nonce_;
  const TimePoint start_time_;
  TimePoint next_query_time_;
  TimePoint first_reply_time_;
  std::vector<NodeId> responders_;
  // The responders that are no unverified copies, and whose logs agree with the local one.
  std::vector<NodeId> verifiers_;
  std::vector<NodeId> current_responders_;  // With kHasCurrentTerm.
  uint64_t max_term_ = 0;
  KnownPosition newest_report_;
};

}  // namespace ridgeway::raft
