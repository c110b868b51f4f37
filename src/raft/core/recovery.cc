#include "raft/core/recovery.h"

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "raft/core/term_skip.h"

namespace ridgeway::raft {
namespace {

constexpr Duration kUsualRecoveryTime = 1s;

// `voters` may be those of a joint membership, or of one that has lost a voter since. Then half of
// them can be a quorum, so `nodes` must have more. Of two voters, each quorum has both.
bool IntersectsEachQuorum(const std::vector<NodeId>& nodes, const std::vector<NodeId>& voters) {
  const size_t count =
      std::ranges::count_if(voters, [&](NodeId voter) { return ContainsNode(nodes, voter); });
  return voters.size() == 2 ? count > 0 : 2 * count > voters.size();
}

}  // namespace

Recovery::Recovery(ReplicaState& state)
    : state_(state),
      is_new_replica_(state.log.GetLastIndex() == 0),
      nonce_(state.environment.GenerateRandom()),
      start_time_(state.environment.Now()) {
  state_.is_recovering = !IsBugInjected("vote_from_old_disk");
}

void Recovery::Advance() {
  if (!state_.is_recovering) return;
  const TimePoint now = state_.environment.Now();
  const Duration timeout = state_.options.election_timeout;
  const std::vector<NodeId> peers = ListRequiredPeers();
  const bool is_complete = !peers.empty() && std::ranges::all_of(peers, [&](NodeId peer) {
    return peer == state_.self || ContainsNode(responders_, peer);
  });
  if (state_.IsDiskTrusted()) {
    if (is_complete || (!responders_.empty() && now >= first_reply_time_ + timeout / 2)) {
      return TrustDisk(peers);
    }
  } else if (is_complete &&
             (!state_.IsUnverifiedCopy() || IntersectsEachQuorum(verifiers_, peers))) {
    RIDGEWAY_COVER("raft.recovered_from_all_voters");
    max_term_ = std::max(max_term_, state_.term);
    if (MayQuorumHaveRestarted(peers)) SkipForgottenTerms();
    return Finish(max_term_, newest_report_);
  }
  if (now >= next_query_time_) SendQueries();
}

void Recovery::HandleRecoveryReply(NodeId sender, const Message& reply) {
  ByteReader reader(reply.payload);
  std::vector<NodeId> voters = ReadNodes(reader);
  if (!reader.ok()) return;
  const std::vector<NodeId> previous_peers = ListRequiredPeers();
  if (responders_.empty()) first_reply_time_ = state_.environment.Now();
  InsertNode(responders_, sender);
  max_term_ = std::max(max_term_, reply.term);
  // A vote floor from another history would rule out every candidate of this one.
  if (reply.HasFlag(kDiverged) || state_.ConflictsWith(reply.GetCommittedPosition()) ||
      state_.ConflictsWithAny(ReadTermBoundaries(reader))) {
    return;
  }
  if (!reply.HasFlag(kRecovering)) InsertNode(verifiers_, sender);
  if (reply.HasFlag(kHasCurrentTerm)) InsertNode(current_responders_, sender);
  newest_report_.Merge({reply.position, std::move(voters)});
  if (ListRequiredPeers() != previous_peers) next_query_time_ = {};
}

// The confirming quorum had not left the leader's term, so no term beyond the next one existed.
void Recovery::HandleLeaderConfirmation(NodeId leader, const Message& reply) {
  ByteReader reader(reply.payload);
  std::vector<NodeId> voters = ReadNodes(reader);
  if (!reader.ok()) return;
  InsertNode(voters, leader);
  // Each majority needs a witness of this boot, in case the disk's original starts again.
  const size_t witness_count =
      std::ranges::count_if(voters, [&](NodeId voter) { return ContainsNode(responders_, voter); });
  if (2 * witness_count < voters.size()) return;
  RIDGEWAY_COVER("raft.recovered_from_leader");
  Finish(reply.term + 1, {reply.position, std::move(voters)});
}

// The local membership may be as old as the disk, so the most up-to-date log decides.
KnownPosition Recovery::GetNewestPosition() const {
  KnownPosition newest = state_.GetNewestKnownPosition();
  newest.Merge(newest_report_);
  return newest;
}

bool Recovery::IsBlockedAsCopy() const {
  return state_.IsUnverifiedCopy() && state_.environment.Now() >= start_time_ + kUsualRecoveryTime;
}

void Recovery::SendQueries() {
  const TimePoint now = state_.environment.Now();
  next_query_time_ = now + state_.options.tick_interval;
  std::vector<NodeId> peers = ListRequiredPeers();
  if (state_.last_contact != kNoNode) InsertNode(peers, state_.last_contact);
  // Another copy may have been verified or accepted since its reply.
  const std::vector<NodeId>& answered_peers = state_.IsUnverifiedCopy() ? verifiers_ : responders_;
  Message query{.type = MessageType::kRecoveryQuery,
                .flags = GetFlagIf(!state_.IsDiskTrusted(), kRecovering),
                .nonce = nonce_};
  query.SetCommittedPosition(state_.GetCommittedPosition());
  for (const NodeId peer : peers) {
    if (peer != state_.self && !ContainsNode(answered_peers, peer)) state_.Send(peer, query);
  }
  // The leader's confirmation costs a term of abstention, so the other voters get time to reply.
  if (!state_.IsDiskTrusted() && state_.leader != kNoNode &&
      now >= start_time_ + state_.options.election_timeout / 2) {
    state_.Send(state_.leader,
                {.type = MessageType::kReadRequest, .flags = kRecovering, .nonce = nonce_});
  }
}

void Recovery::TrustDisk(const std::vector<NodeId>& peers) {
  state_.is_recovering = false;
  bool has_absent_voter = false;
  for (const NodeId peer : peers) {
    if (peer == state_.self || ContainsNode(responders_, peer)) continue;
    has_absent_voter = true;
    state_.environment.RecordAbsentVoter(peer);
  }
  if (has_absent_voter || MayQuorumHaveRestarted(peers)) SkipForgottenTerms();
}

// Even the replies of all voters do not rule out forgotten terms then: it may have been rolled
// back.
bool Recovery::MayQuorumHaveRestarted(const std::vector<NodeId>& voters) const {
  return !is_new_replica_ && !IntersectsEachQuorum(current_responders_, voters);
}

void Recovery::SkipForgottenTerms() {
  state_.SkipTermsUpTo(
      ChooseWallTimeTermSkip(std::max(state_.term, max_term_), state_.environment));
}

void Recovery::Finish(uint64_t abstention_term, const KnownPosition& vote_floor) {
  if (max_term_ > state_.term) state_.BecomeFollower(max_term_);
  GroupMetadata& metadata = state_.metadata;
  metadata.abstention_term = std::max(metadata.abstention_term, abstention_term);
  metadata.vote_floor.Merge(vote_floor);
  metadata.trusted_epoch = state_.environment.GetDiskEpoch();
  state_.SaveMetadata();
  state_.is_recovering = false;
}

}  // namespace ridgeway::raft
