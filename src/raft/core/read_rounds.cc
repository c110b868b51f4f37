#include "raft/core/read_rounds.h"

#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway::raft {
namespace {

// A request beyond this is dropped, and its sender repeats it.
constexpr size_t kMaxRequestCount = 1024;

}  // namespace

ReadRounds::ReadRounds(ReplicaState& state, Replicator& replicator, ReadQueue& local_reads,
                       LogIndex term_start_index)
    : state_(state),
      replicator_(replicator),
      local_reads_(local_reads),
      term_start_index_(term_start_index),
      retry_timer_(state.options) {}

void ReadRounds::HandleRequest(NodeId sender, const Message& request) {
  // The first commit of this term may wait for stalled disks. A follower that gets no reply repeats
  // its request, and starts a position round.
  if (sender != state_.self && !request.HasFlag(kRecovering) &&
      state_.commit_index < term_start_index_) {
    return;
  }
  // Earlier leaders may have committed anything below the first entry of this term.
  const Request pending{sender,
                        request.nonce,
                        request.sequence,
                        std::max(state_.commit_index, term_start_index_),
                        started_round_ + 1,
                        request.GetDatagramFlag(),
                        request.HasFlag(kRecovering)};
  if (IsConfirmedOnArrival(sender, request)) return SendReply(pending);
  if (requests_.size() < kMaxRequestCount) requests_.push_back(pending);
}

// The sender was in this term after its reads arrived, and so is the leader. With three voters
// these two are a quorum, so a follower's read costs one round trip and no round.
bool ReadRounds::IsConfirmedOnArrival(NodeId sender, const Message& request) const {
  if (IsBugInjected("skip_read_confirmation")) return true;
  const bool sender_counts = !request.HasFlag(kRecovering);
  return HasQuorum(state_.GetMembership(), [&](NodeId voter) {
    return voter == state_.self || (voter == sender && sender_counts);
  });
}

void ReadRounds::HandleConfirmReply(NodeId sender, const Message& reply) {
  Progress* follower = replicator_.FindFollower(sender);
  if (follower == nullptr || reply.nonce != local_reads_.GetNonce()) return;
  const uint64_t round = IsBugInjected("accept_old_confirmation") ? started_round_ : reply.sequence;
  if (round <= follower->read_round || round > started_round_) return;
  follower->read_round = round;
  targets_.HandleReply(*follower);
  ConfirmRounds();
}

// Answers the requests whose round a quorum of the latest membership has confirmed.
void ReadRounds::ConfirmRounds() {
  if (confirmed_round_ == started_round_) return;
  const uint64_t round = GetQuorumValue(state_.GetMembership(), [&](NodeId voter) {
    return voter == state_.self ? started_round_ : replicator_.FindFollower(voter)->read_round;
  });
  if (round <= confirmed_round_) return;
  confirmed_round_ = round;
  for (; !requests_.empty() && requests_.front().round <= round; requests_.pop_front()) {
    SendReply(requests_.front());
  }
  targets_.HandleRoundConfirmed(round);
  retry_timer_.RecordReply(round, state_.environment.Now());
}

void ReadRounds::Advance() {
  if (requests_.empty()) return;
  const TimePoint now = state_.environment.Now();
  const bool is_overdue = retry_timer_.IsOverdue(now);
  const bool needs_round = requests_.back().round > started_round_;
  if (!is_overdue && (!needs_round || state_.conditions.is_read_batch_open)) return;
  if (is_overdue) RIDGEWAY_COVER("raft.read_round_overdue");
  if (needs_round) {
    ++started_round_;
    ++state_.read_round_count;
  }
  retry_timer_.RecordSend(started_round_, now);
  targets_.HandleRoundStart(started_round_, is_overdue);
  const Message request{.type = MessageType::kConfirmRequest,
                        .sequence = started_round_,
                        .nonce = local_reads_.GetNonce()};
  for (const Progress& follower : replicator_.GetFollowers()) {
    if ((is_overdue || follower.is_read_target) &&
        ContainsNode(state_.GetVoters(), follower.node)) {
      state_.SendReadMessage(follower.node, request, /*is_retry=*/is_overdue);
    }
  }
  ConfirmRounds();  // The leader may have become the only voter.
}

void ReadRounds::SendReply(const Request& request) {
  if (request.sender == state_.self) {
    return local_reads_.HandleReadIndex(request.ticket, request.read_index);
  }
  std::string voters;
  if (request.is_recovering) AppendNodes(state_.GetNewestKnownPosition().voters, voters);
  const Message reply{.type = MessageType::kReadReply,
                      .flags = request.datagram_flag,
                      .group = state_.group,
                      .term = state_.term,
                      .position = state_.log.GetLast(),
                      .index = request.read_index,
                      .commit_index = state_.commit_index,
                      .sequence = request.ticket,
                      .nonce = request.nonce,
                      .payload = voters};
  if (request.is_recovering) return state_.SendWhenEntriesDurable(request.sender, reply);
  state_.Send(request.sender, reply);
}

}  // namespace ridgeway::raft
