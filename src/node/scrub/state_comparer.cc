#include "node/scrub/state_comparer.h"

#include <algorithm>

#include "raft/hosting/file_repairer.h"

namespace ridgeway {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr Duration kPinTimeout = 250ms;

// After the local digest, those of the peers may take this long, plus twice the local duration.
constexpr Duration kMinDigestTimeout = 2s;

}  // namespace

void StateComparer::StartComparison(GroupId group) {
  const auto running = comparisons_.find(group);
  if (running != comparisons_.end() && running->second.is_reported) FinishComparison(group);
  if (comparisons_.try_emplace(group, loop_).second) StartAttempt(group);
}

void StateComparer::StartAttempt(GroupId group) {
  Comparison& comparison = comparisons_.at(group);
  const std::vector<raft::GroupStatus> statuses = host_.GetGroupStatuses();
  const auto status = std::ranges::find(statuses, group, &raft::GroupStatus::group);
  if (status == statuses.end() || ++comparison.attempt_count > kMaxAttemptCount) {
    return FinishComparison(group);
  }
  const NodeId self = messenger_.local_node();
  std::vector<NodeId> peers = status->latest_membership.voters;
  std::erase(peers, self);
  if (peers.empty()) return FinishComparison(group);

  Attempt& attempt = comparison.attempt;
  LogIndex& lead = comparison.lead_entry_count;
  lead = attempt.max_peer_index > attempt.index
             ? 2 * (lead + attempt.max_peer_index - attempt.index)
             : 0;
  attempt = {.index = status->commit_index + lead, .peer_count = peers.size()};
  comparison.timer.Start(kPinTimeout, [this, group] { StartAttempt(group); });
  pb::NodeMessage message;
  message.mutable_digest_query()->set_group(group);
  message.mutable_digest_query()->set_index(attempt.index);
  messenger_.BroadcastNodeMessage(peers, message);
  const auto store_state = [this, group, self, &attempt](uint64_t term, auto state) {
    attempt.terms[self] = term;
    attempt.state = std::move(state);
    AdvanceAttempt(group);
  };
  host_.GetFileRepairer().PinStateAt(group, attempt.index, self,
                                     comparison.guard.Wrap(store_state));
}

void StateComparer::HandleQuery(NodeId sender, const pb::DigestQuery& query) {
  const raft::Group* group = host_.FindGroup(query.group());
  if (query.is_mismatch_notice()) return StartComparison(query.group());
  const std::pair<GroupId, NodeId> key(query.group(), sender);
  if (group == nullptr || served_queries_.contains(key)) return;
  pb::NodeMessage message;
  *message.mutable_digest_answer()->mutable_query() = query;
  if (group->GetAppliedIndex() > query.index()) {
    message.mutable_digest_answer()->set_applied_index(group->GetAppliedIndex());
    return messenger_.SendNodeMessage(sender, message);
  }
  auto send_answers = [this, key, message](uint64_t term, auto state) mutable {
    served_queries_.insert(key);
    message.mutable_digest_answer()->set_pinned_term(term);
    messenger_.SendNodeMessage(key.second, message);
    ComputeDigest(std::move(state), guard_.Wrap([this, key, message](uint64_t digest) mutable {
      served_queries_.erase(key);
      message.mutable_digest_answer()->set_digest(digest);
      messenger_.SendNodeMessage(key.second, message);
    }));
  };
  host_.GetFileRepairer().PinStateAt(query.group(), query.index(), sender,
                                     guard_.Wrap(std::move(send_answers)));
}

void StateComparer::HandleAnswer(NodeId sender, const pb::DigestAnswer& answer) {
  const auto found = comparisons_.find(answer.query().group());
  if (found == comparisons_.end()) return;
  Attempt& attempt = found->second.attempt;
  if (answer.query().index() != attempt.index) return;
  attempt.max_peer_index = std::max(attempt.max_peer_index, answer.applied_index());
  if (answer.has_pinned_term()) attempt.terms[sender] = answer.pinned_term();
  if (answer.has_digest() && attempt.terms.contains(sender)) {
    attempt.digests[sender] = answer.digest();
  }
  AdvanceAttempt(found->first);
}

// The local digest is computed only once a peer has pinned the same index.
void StateComparer::AdvanceAttempt(GroupId group) {
  Comparison& comparison = comparisons_.at(group);
  Attempt& attempt = comparison.attempt;
  if (EvaluateDigests(attempt) == Outcome::kEqual) {
    if (attempt.digests.size() > attempt.peer_count) return FinishComparison(group);
    if (!std::exchange(comparison.is_reported, true)) on_compared_(group, Outcome::kEqual);
    return;
  }
  if (attempt.state == nullptr || attempt.terms.size() < 2) return;
  comparison.timer.Cancel();
  const auto store_digest = [this, group, &comparison, start_time = loop_.Now()](uint64_t digest) {
    comparison.attempt.digests[messenger_.local_node()] = digest;
    comparison.timer.Start(kMinDigestTimeout + 2 * (loop_.Now() - start_time),
                           [this, group] { FinishComparison(group); });
    AdvanceAttempt(group);
  };
  ComputeDigest(std::move(attempt.state), comparison.guard.Wrap(store_digest));
}

// A peer with another term at the index has another history, which says nothing about the memory.
StateComparer::Outcome StateComparer::EvaluateDigests(const Attempt& attempt) const {
  const NodeId self = messenger_.local_node();
  Outcome outcome = Outcome::kUnknown;
  if (!attempt.digests.contains(self)) return outcome;
  for (const auto& [node, digest] : attempt.digests) {
    if (node == self || attempt.terms.at(node) != attempt.terms.at(self)) continue;
    if (digest == attempt.digests.at(self)) return Outcome::kEqual;
    outcome = Outcome::kDifferent;
  }
  return outcome;
}

void StateComparer::FinishComparison(GroupId group) {
  const auto comparison = comparisons_.extract(group);
  const Outcome outcome = EvaluateDigests(comparison.mapped().attempt);
  if (outcome == Outcome::kEqual) NotifyMismatchedPeers(group, comparison.mapped().attempt);
  if (!comparison.mapped().is_reported) on_compared_(group, outcome);
}

void StateComparer::NotifyMismatchedPeers(GroupId group, const Attempt& attempt) {
  const NodeId self = messenger_.local_node();
  pb::NodeMessage notice;
  notice.mutable_digest_query()->set_group(group);
  notice.mutable_digest_query()->set_is_mismatch_notice(true);
  for (const auto& [node, digest] : attempt.digests) {
    if (attempt.terms.at(node) == attempt.terms.at(self) && digest != attempt.digests.at(self)) {
      messenger_.SendNodeMessage(node, notice);
    }
  }
}

void StateComparer::ComputeDigest(std::unique_ptr<raft::SnapshotSource> state,
                                  absl::AnyInvocable<void(uint64_t)> done) {
  auto digest = std::make_shared<uint64_t>();
  loop_.RunInBackground(
      BackgroundExecutor::kScan,
      [digest, state = std::move(state)] { *digest = state->ComputeDigest(); },
      [digest, done = std::move(done)]() mutable { done(*digest); });
}

}  // namespace ridgeway
