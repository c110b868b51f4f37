#pragma once

#include <vector>

#include "raft/core/replica_state.h"

namespace ridgeway::raft {

// Detects the loss of the leader, campaigns with pre-vote, and answers the campaigns of others.
// A won election sets the role to kLeader.
class Election {
 public:
  explicit Election(ReplicaState& state);

  // The time at which Advance has work. Does not apply to a leader.
  TimePoint GetDeadline() const {
    return std::max(deadline_ + state_.GetCongestionAllowance(), state_.conditions.suspicion_time);
  }
  void Advance();

  // Follows `leader`, which has sent a message of the current term.
  void HandleLeaderContact(NodeId leader);

  // The leader is known to be gone, so the voters campaign in turn without waiting for the timeout.
  void HandleLeaderLoss();

  // Restarts the timeout, as when a new term has begun without this replica.
  void RestartTimeout();

  void ScheduleCampaign(Duration delay) { deadline_ = state_.environment.Now() + delay; }

  // Each accepts a message of any term.
  void HandleVoteRequest(NodeId sender, const Message& request);
  void HandleVoteReply(NodeId sender, const Message& reply);

  void HandleTimeoutNow();

 private:
  // The votes for this replica in `term`.
  struct Ballot {
    uint64_t term = 0;
    uint64_t nonce = 0;
    std::vector<NodeId> supporters;
  };

  bool IsCampaigning() const {
    return state_.role == Role::kPreCandidate || state_.role == Role::kCandidate;
  }
  void HandleTimeout();
  void StartPreVote(bool is_transfer);
  void StartVote();
  void RequestVotes(MessageType type);
  void SendVoteMessage(NodeId peer, Message message);
  void CountVotes();
  void QueryMembership();
  bool DecideVote(NodeId candidate, const Message& request);
  bool DecidePreVote(NodeId candidate, const Message& request);
  void UpdateLeaderTimeout();
  Duration GetLeaderTimeout() const;
  bool HasLiveLeader() const;
  bool IsUpToDate(LogPosition position) const;
  uint64_t GetCampaignTerm() const;
  Duration GetStaggerDelay() const;
  Duration GenerateRetryDelay();

  ReplicaState& state_;
  TimePoint deadline_;
  TimePoint support_expiry_;     // An earlier campaign would disturb the last supported candidate.
  uint64_t supported_term_ = 0;  // The highest term for which this replica granted a pre-vote.
  TimePoint leader_contact_time_;
  // Of the last late message from a leader or slow round trip, or else of this replica's start.
  TimePoint last_gap_time_;
  bool is_timeout_short_ = false;
  NodeId previous_leader_ = kNoNode;
  uint64_t campaign_nonce_ = 0;  // Of the latest vote or pre-vote.
  uint64_t pre_vote_term_ = 0;
  bool is_transfer_ = false;
  int failed_campaign_count_ = 0;
  std::vector<NodeId> pre_vote_supporters_;
  // It stays open during the pre-votes for the next term. A voter with a slow disk answers those
  // only after its vote, so no timeout needs to know how slow it is.
  Ballot ballot_;
};

}  // namespace ridgeway::raft
