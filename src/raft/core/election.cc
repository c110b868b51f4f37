#include "raft/core/election.h"

#include <array>

#include "base/coverage.h"
#include "raft/incarnation.h"

namespace ridgeway::raft {
namespace {

// The timeouts of consecutive campaigns, in election timeouts.
constexpr std::array kBackoffFactors = {1, 2, 3, 4, 8, 16, 32};
constexpr Duration kGapLifetime = 30s;

}  // namespace

Election::Election(ReplicaState& state) : state_(state), last_gap_time_(state.environment.Now()) {
  RestartTimeout();
}

void Election::Advance() {
  // Votes and vote requests are sent only after their sync, so their timeout starts then.
  if (state_.leader == kNoNode && state_.conditions.is_disk_stalled &&
      !state_.IsHardStateDurable()) {
    deadline_ = std::max(deadline_, state_.environment.Now() + state_.options.election_timeout +
                                        state_.GetSyncAllowance());
  }
  if (state_.role != Role::kLeader && state_.environment.Now() >= GetDeadline()) HandleTimeout();
  // A single voter gets no reply, and a candidate's own vote counts only once it is durable.
  if (IsCampaigning()) CountVotes();
}

void Election::HandleTimeout() {
  if (is_timeout_short_ && state_.leader != kNoNode) {
    const Duration elapsed = GetLeaderTimeout();
    UpdateLeaderTimeout();
    if (!is_timeout_short_) return ScheduleCampaign(GetLeaderTimeout() - elapsed);
  }
  if (state_.CanCampaign()) return StartPreVote(/*is_transfer=*/false);
  state_.BecomeFollower(state_.term);
  QueryMembership();
  ScheduleCampaign(state_.IsVoter() ? GenerateRetryDelay() : state_.options.election_timeout);
}

void Election::HandleLeaderContact(NodeId leader) {
  const TimePoint now = state_.environment.Now();
  if (leader == previous_leader_ &&
      now > leader_contact_time_ + state_.options.tick_interval * 3 / 2) {
    last_gap_time_ = now;
  }
  state_.role = Role::kFollower;
  state_.leader = previous_leader_ = leader;
  leader_contact_time_ = now;
  support_expiry_ = {};
  if (now >= state_.term_skip_expiry) state_.last_skipped_term = 0;
  failed_campaign_count_ = 0;
  UpdateLeaderTimeout();
  ScheduleCampaign(GetLeaderTimeout() + GetStaggerDelay());
}

void Election::HandleLeaderLoss() {
  RIDGEWAY_COVER("raft.leader_loss_signalled");
  state_.leader = kNoNode;
  leader_contact_time_ = {};
  ScheduleCampaign(GetStaggerDelay());
}

void Election::RestartTimeout() {
  ScheduleCampaign(state_.options.election_timeout + GetStaggerDelay());
}

void Election::HandleVoteRequest(NodeId sender, const Message& request) {
  const bool is_pre_vote = request.type == MessageType::kPreVote;
  ByteReader reader(request.payload);
  const bool has_conflict = state_.ConflictsWith(request.GetCommittedPosition()) ||
                            state_.ConflictsWithAny(ReadTermBoundaries(reader));
  // A rejection would pass this term to another history. A replaced incarnation needs it.
  if (has_conflict && GetIncarnation(request.term) == GetIncarnation(state_.term)) return;
  if (sender == state_.leader && request.term >= state_.term) HandleLeaderLoss();
  bool is_granted = false;
  if ((!HasLiveLeader() || request.HasFlag(kTransfer)) && !has_conflict) {
    is_granted = is_pre_vote ? DecidePreVote(sender, request) : DecideVote(sender, request);
  }
  SendVoteMessage(sender,
                  {.type = is_pre_vote ? MessageType::kPreVoteReply : MessageType::kVoteReply,
                   .flags = GetFlagIf(!is_granted, kRejected),
                   .nonce = request.nonce});
}

bool Election::DecidePreVote(NodeId candidate, const Message& request) {
  if (state_.last_skipped_term > state_.term) state_.BecomeFollower(state_.last_skipped_term);
  if (request.sequence <= state_.term) return false;
  // A term thus exists only after a majority has reached the one before it. Recovery relies on that
  // to bound the terms of forgotten votes.
  if (request.sequence - 1 > state_.term) state_.BecomeFollower(request.sequence - 1);
  if (state_.is_recovering) return false;
  // The grant would leave together with the vote, and depose the leader that the vote elects.
  if (state_.vote != kNoNode && state_.vote != candidate && !state_.IsHardStateDurable()) {
    return false;
  }
  if (!IsUpToDate(request.position)) {
    // The candidate cannot win, so this replica need not wait for its campaign slot.
    if (state_.role == Role::kFollower && state_.CanCampaign()) {
      deadline_ = std::max(state_.environment.Now(), support_expiry_);
    }
    // The candidate counts this replica as a voter, so its log may block every election. Like any
    // other, it can win with a quorum of its latest membership.
    if (state_.role == Role::kFollower && !state_.IsVoter() && state_.CanReplicateLog() &&
        state_.environment.Now() >= support_expiry_) {
      RIDGEWAY_COVER("raft.non_voter_campaigns");
      StartPreVote(/*is_transfer=*/false);
    }
    return false;
  }
  // Of two simultaneous pre-candidates exactly one withdraws, so that they do not split the vote.
  if (state_.role == Role::kPreCandidate &&
      (request.position > state_.log.GetLast() || candidate < state_.self)) {
    state_.role = Role::kFollower;
  }
  // The candidate requests votes only after its sync. The allowance applies once per term, so that
  // the retries of a candidate that cannot win do not postpone all other campaigns.
  const Duration allowance =
      request.sequence > supported_term_ ? state_.GetSyncAllowance() : Duration();
  supported_term_ = std::max(supported_term_, request.sequence);
  support_expiry_ = std::max(
      support_expiry_, state_.environment.Now() + state_.options.campaign_stagger + allowance);
  if (state_.role != Role::kPreCandidate) deadline_ = std::max(deadline_, support_expiry_);
  return true;
}

bool Election::DecideVote(NodeId candidate, const Message& request) {
  if (request.term < state_.term) return false;
  if (request.term > state_.term) {
    state_.BecomeFollower(request.term);
    ScheduleCampaign(GenerateRetryDelay());
  }
  if (state_.is_recovering || request.term <= state_.metadata.abstention_term) {
    RIDGEWAY_COVER("raft.vote_withheld");
    return false;
  }
  if ((state_.vote != kNoNode && state_.vote != candidate) || !IsUpToDate(request.position)) {
    return false;
  }
  state_.vote = candidate;
  state_.SaveHardState();
  state_.role = Role::kFollower;
  support_expiry_ =
      state_.environment.Now() + state_.options.campaign_stagger + state_.GetSyncAllowance();
  RestartTimeout();
  deadline_ += state_.GetSyncAllowance();  // The vote is sent only after its sync.
  return true;
}

void Election::HandleVoteReply(NodeId sender, const Message& reply) {
  const bool is_vote = reply.type == MessageType::kVoteReply;
  if (!IsCampaigning() || reply.nonce != (is_vote ? ballot_.nonce : campaign_nonce_)) return;
  if (reply.HasFlag(kRejected) && reply.term > state_.term) {
    state_.BecomeFollower(reply.term);
    ScheduleCampaign(GenerateRetryDelay());
  } else if (reply.HasFlag(kRejected) || state_.ConflictsWith(reply.GetCommittedPosition())) {
    // Another candidate's rejection arrives before the deciding vote, which needs a sync.
    const Duration allowance =
        state_.role == Role::kCandidate ? state_.GetSyncAllowance() : Duration();
    deadline_ = std::min(deadline_, state_.environment.Now() + allowance + GenerateRetryDelay());
  } else {
    InsertNode(is_vote ? ballot_.supporters : pre_vote_supporters_, sender);
    CountVotes();
  }
}

void Election::HandleTimeoutNow() {
  if (state_.role != Role::kFollower || !state_.CanCampaign()) return;
  // Skipping a term without a pre-vote would break the bound that DecidePreVote maintains.
  if (GetCampaignTerm() > state_.term + 1) return StartPreVote(/*is_transfer=*/true);
  is_transfer_ = true;
  StartVote();
}

void Election::StartPreVote(bool is_transfer) {
  if (!IsCampaigning()) ballot_ = {};
  pre_vote_supporters_ = {state_.self};
  is_transfer_ = is_transfer;
  state_.leader = kNoNode;
  state_.role = Role::kPreCandidate;
  ScheduleCampaign(GenerateRetryDelay());
  // Retries of one pre-vote share a nonce, so that replies count however slow they are.
  if (pre_vote_term_ != GetCampaignTerm()) campaign_nonce_ = state_.environment.GenerateRandom();
  pre_vote_term_ = GetCampaignTerm();
  RequestVotes(MessageType::kPreVote);
}

void Election::StartVote() {
  state_.term = GetCampaignTerm();
  state_.vote = state_.self;
  state_.role = Role::kCandidate;
  state_.leader = kNoNode;
  state_.SaveHardState();
  ++state_.election_count;
  // The backoff lets an election finish on disks whose syncs outlast the timeout.
  failed_campaign_count_ = std::min<int>(failed_campaign_count_ + 1, kBackoffFactors.size());
  ScheduleCampaign(state_.options.election_timeout * kBackoffFactors[failed_campaign_count_ - 1] +
                   state_.GetSyncAllowance() + GenerateRetryDelay());
  campaign_nonce_ = state_.environment.GenerateRandom();
  ballot_ = {state_.term, campaign_nonce_, {state_.self}};
  RequestVotes(MessageType::kVote);
}

void Election::RequestVotes(MessageType type) {
  std::string payload;
  AppendTermBoundaries(state_.ListTermBoundaries(state_.commit_index, kRecentTermBoundaryCount),
                       payload);
  for (const NodeId voter : state_.GetVoters()) {
    if (voter == state_.self) continue;
    SendVoteMessage(voter, {.type = type,
                            .flags = GetFlagIf(is_transfer_, kTransfer),
                            .position = state_.log.GetLast(),
                            .sequence = type == MessageType::kVote ? 0 : GetCampaignTerm(),
                            .nonce = campaign_nonce_,
                            .payload = payload});
  }
}

// Of two diverged replicas, perhaps only the one with the higher commit index can detect it.
void Election::SendVoteMessage(NodeId peer, Message message) {
  message.SetCommittedPosition(state_.GetCommittedPosition());
  state_.SendWhenDurable(peer, message);
}

void Election::CountVotes() {
  const auto has_quorum = [&](const std::vector<NodeId>& supporters) {
    return HasQuorum(state_.GetMembership(),
                     [&](NodeId voter) { return ContainsNode(supporters, voter); });
  };
  if (ballot_.term != state_.term || !has_quorum(ballot_.supporters)) {
    if (state_.role == Role::kPreCandidate && has_quorum(pre_vote_supporters_)) StartVote();
    return;
  }
  if (!state_.IsHardStateDurable()) return;
  if (state_.role == Role::kPreCandidate) RIDGEWAY_COVER("raft.late_vote_counted");
  ballot_ = {};
  state_.role = Role::kLeader;
  state_.leader = previous_leader_ = state_.self;
  failed_campaign_count_ = 0;
}

// A replica that sends no pre-votes would otherwise never learn that it has been removed.
void Election::QueryMembership() {
  std::vector<NodeId> peers = state_.GetVoters();
  if (peers.empty()) peers = state_.metadata.vote_floor.voters;
  if (state_.last_contact != kNoNode) InsertNode(peers, state_.last_contact);
  for (const NodeId peer : peers) {
    if (peer != state_.self) state_.Send(peer, {.type = MessageType::kMembershipQuery});
  }
}

// A needless election doubles the load of one node. So the timeout is short only where neither the
// hosts nor the network have recently delayed a heartbeat. Long round trips have long tails.
void Election::UpdateLeaderTimeout() {
  const TimePoint now = state_.environment.Now();
  if (state_.conditions.round_trip > state_.options.tick_interval / 8) last_gap_time_ = now;
  is_timeout_short_ = now >= last_gap_time_ + kGapLifetime;
}

Duration Election::GetLeaderTimeout() const {
  // The short one outlasts a first stall of 100 ms that begins just before a heartbeat.
  const Duration timeout = state_.options.election_timeout;
  return is_timeout_short_ ? timeout * 5 / 8 : timeout;
}

// The limit is below the election timeout, since the followers' last contacts differ a little.
bool Election::HasLiveLeader() const {
  return state_.role == Role::kLeader ||
         (leader_contact_time_ != TimePoint{} &&
          state_.environment.Now() <
              leader_contact_time_ +
                  (GetLeaderTimeout() + state_.GetCongestionAllowance()) * 2 / 3);
}

bool Election::IsUpToDate(LogPosition position) const {
  return position >= std::max(state_.log.GetLast(), state_.metadata.vote_floor.position);
}

uint64_t Election::GetCampaignTerm() const {
  return std::max({state_.term, state_.metadata.abstention_term, state_.last_skipped_term}) + 1;
}

// Gives each voter but the previous leader its own campaign slot. The order differs between groups,
// which spreads the leaderships of a failed node.
Duration Election::GetStaggerDelay() const {
  size_t candidate_count = 0;
  size_t rank = 0;
  for (const NodeId voter : state_.GetVoters()) {
    if (voter == previous_leader_ && voter != state_.self) continue;
    if (voter == state_.self) rank = candidate_count;
    ++candidate_count;
  }
  if (candidate_count == 0) return {};
  const size_t penalty =
      state_.IsBehindInApply() || state_.conditions.avoids_leadership ? candidate_count : 0;
  return state_.options.campaign_stagger * ((rank + state_.group) % candidate_count + penalty);
}

Duration Election::GenerateRetryDelay() {
  const Duration minimum = 2 * state_.options.campaign_stagger;
  return minimum + Duration(state_.environment.GenerateRandom() % (minimum.count() + 1));
}

}  // namespace ridgeway::raft
