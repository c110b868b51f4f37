#include "node/scrub/state_comparer.h"

#include <algorithm>

#include "raft/hosting/file_repairer.h"

namespace ridgeway {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr Duration kPinTimeout = 250ms;
constexpr Duration kLeadMeasurementPeriod = 25ms;

// After the local digest, those of the peers may take this long, plus twice the local duration.
constexpr Duration kMinDigestTimeout = 2s;
constexpr Duration kPeriodicDigestTimeout = 120s;

}  // namespace

void StateComparer::StartComparison(GroupId group) {
  const auto running = comparisons_.find(group);
  if (running != comparisons_.end() && running->second.is_reported) FinishComparison(group);
  const auto [comparison, is_new] = comparisons_.try_emplace(group, loop_);
  comparison->second.extended_deadline = {};
  if (is_new) MeasureLead(group);
}

void StateComparer::StartPeriodicComparison(GroupId group, Duration interval) {
  std::erase_if(last_served_times_,
                [&](const auto& item) { return item.second + interval <= loop_.Now(); });
  if (last_served_times_.contains(group) || comparisons_.contains(group)) return;
  comparisons_.try_emplace(group, loop_).first->second.extended_deadline =
      loop_.Now() + kPeriodicDigestTimeout;
  MeasureLead(group);
}

std::optional<raft::GroupStatus> StateComparer::FindStatus(GroupId group) const {
  std::vector<raft::GroupStatus> statuses = host_.GetGroupStatuses();
  const auto status = std::ranges::find(statuses, group, &raft::GroupStatus::group);
  return status == statuses.end() ? std::nullopt : std::optional(std::move(*status));
}

bool StateComparer::IsMismatched(GroupId group) const {
  return std::ranges::binary_search(host_.GetFileRepairer().ListMismatchedGroups(), group);
}

bool StateComparer::IsOutvoted(GroupId group) const {
  return IsMismatched(group) && !disputed_groups_.contains(group);
}

// Under writes, the leader has passed a follower's commit index before it gets the query.
void StateComparer::MeasureLead(GroupId group) {
  const auto get_commit_index = [this, group] {
    return FindStatus(group).value_or(raft::GroupStatus()).commit_index;
  };
  const auto start_attempt = [this, group, get_commit_index, first_index = get_commit_index()] {
    comparisons_.at(group).lead_entry_count =
        std::max(get_commit_index(), first_index) - first_index;
    StartAttempt(group);
  };
  comparisons_.at(group).timer.Start(kLeadMeasurementPeriod, start_attempt);
}

void StateComparer::StartAttempt(GroupId group) {
  Comparison& comparison = comparisons_.at(group);
  const std::optional<raft::GroupStatus> status = FindStatus(group);
  if (!status || ++comparison.attempt_count > kMaxAttemptCount) return FinishComparison(group);
  const NodeId self = messenger_.local_node();
  std::vector<NodeId> peers = status->latest_membership.voters;
  std::erase(peers, self);
  if (peers.empty()) return FinishComparison(group);

  Attempt& attempt = comparison.attempt;
  LogIndex& lead = comparison.lead_entry_count;
  if (attempt.max_peer_index > attempt.index) {
    lead = 2 * (lead + attempt.max_peer_index - attempt.index);
  } else if (comparison.attempt_count > 1) {
    lead = 0;
  }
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
  if (query.is_mismatch_notice()) {
    // A mismatched replica repeats its comparison anyway.
    if (!IsMismatched(query.group())) StartComparison(query.group());
    return;
  }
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
      last_served_times_[key.first] = loop_.Now();
      message.mutable_digest_answer()->set_is_outvoted(IsOutvoted(key.first));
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
    if (answer.is_outvoted()) attempt.outvoted_peers.insert(sender);
  }
  AdvanceAttempt(found->first);
}

// The local digest is computed only once a peer has pinned the same index.
void StateComparer::AdvanceAttempt(GroupId group) {
  Comparison& comparison = comparisons_.at(group);
  Attempt& attempt = comparison.attempt;
  if (attempt.digests.size() > attempt.peer_count) return FinishComparison(group);
  if (EvaluateDigests(attempt) == Outcome::kEqual) {
    if (!std::exchange(comparison.is_reported, true)) on_compared_(group, Outcome::kEqual);
    return;
  }
  if (attempt.state == nullptr || attempt.terms.size() < 2) return;
  comparison.timer.Cancel();
  const auto store_digest = [this, group, &comparison, start_time = loop_.Now()](uint64_t digest) {
    comparison.attempt.digests[messenger_.local_node()] = digest;
    WaitForDigests(group, kMinDigestTimeout + 2 * (loop_.Now() - start_time));
    AdvanceAttempt(group);
  };
  ComputeDigest(std::move(attempt.state), comparison.guard.Wrap(store_digest));
}

void StateComparer::WaitForDigests(GroupId group, Duration timeout) {
  Comparison& comparison = comparisons_.at(group);
  comparison.timer.Start(timeout, [this, group, &comparison] {
    const Attempt& attempt = comparison.attempt;
    if (attempt.digests.size() < attempt.terms.size() &&
        loop_.Now() < comparison.extended_deadline) {
      return WaitForDigests(group, kMinDigestTimeout);
    }
    // A running peer that had passed the index can still decide which replica is right.
    if (attempt.max_peer_index > attempt.index && EvaluateDigests(attempt) == Outcome::kDifferent) {
      return StartAttempt(group);
    }
    FinishComparison(group);
  });
}

// A peer with another term at the index has another history, which says nothing about the memory.
std::map<NodeId, uint64_t> StateComparer::GetComparableDigests(const Attempt& attempt) const {
  const NodeId self = messenger_.local_node();
  if (!attempt.digests.contains(self)) return {};
  std::map<NodeId, uint64_t> digests = attempt.digests;
  std::erase_if(digests, [&](const auto& item) {
    return item.first == self || attempt.terms.at(item.first) != attempt.terms.at(self);
  });
  return digests;
}

StateComparer::Outcome StateComparer::EvaluateDigests(const Attempt& attempt) const {
  Outcome outcome = Outcome::kUnknown;
  for (const auto& [node, digest] : GetComparableDigests(attempt)) {
    if (digest == attempt.digests.at(messenger_.local_node())) return Outcome::kEqual;
    if (!attempt.outvoted_peers.contains(node)) outcome = Outcome::kDifferent;
  }
  return outcome;
}

void StateComparer::FinishComparison(GroupId group) {
  const auto comparison = comparisons_.extract(group);
  const Attempt& attempt = comparison.mapped().attempt;
  const Outcome outcome = EvaluateDigests(attempt);
  if (outcome != Outcome::kUnknown) {
    const std::map<NodeId, uint64_t> peer_digests = GetComparableDigests(attempt);
    std::set<uint64_t> distinct_digests;
    for (const auto& [node, digest] : peer_digests) distinct_digests.insert(digest);
    const bool is_disputed = outcome == Outcome::kDifferent && !IsOutvoted(group) &&
                             distinct_digests.size() == peer_digests.size();
    disputed_groups_.erase(group);
    if (is_disputed) disputed_groups_.insert(group);
    if (is_disputed || outcome == Outcome::kEqual) NotifyMismatchedPeers(group, attempt);
  }
  if (!comparison.mapped().is_reported) on_compared_(group, outcome);
}

void StateComparer::NotifyMismatchedPeers(GroupId group, const Attempt& attempt) {
  const uint64_t local_digest = attempt.digests.at(messenger_.local_node());
  pb::NodeMessage notice;
  notice.mutable_digest_query()->set_group(group);
  notice.mutable_digest_query()->set_is_mismatch_notice(true);
  for (const auto& [node, digest] : GetComparableDigests(attempt)) {
    if (digest != local_digest) messenger_.SendNodeMessage(node, notice);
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
