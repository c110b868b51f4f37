#include "shard/coordination/status_resolver.h"

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kQueryTimeout = 500ms;

}  // namespace

void StatusResolver::Query(const pb::TransactionId& transaction, Task on_pending) {
  const ShardId coordinator = transaction.coordinator();
  const auto [query, is_first] = next_queries_.try_emplace(coordinator);
  std::vector<Task>& waiters = query->second[transaction.number()];
  if (on_pending) waiters.push_back(std::move(on_pending));
  if (is_first) context_.loop.Defer(guard_.Wrap([this, coordinator] { SendQuery(coordinator); }));
}

void StatusResolver::SendQuery(ShardId coordinator) {
  Waiters waiters = std::exchange(next_queries_.at(coordinator), {});
  if (waiters.empty()) {
    next_queries_.erase(coordinator);
    return;
  }
  pb::ShardRequest request;
  request.mutable_status()->set_participant(context_.state.shard());
  for (const auto& [number, tasks] : waiters) request.mutable_status()->add_numbers(number);
  caller_.Call(coordinator, request, kQueryTimeout,
               [this, coordinator, waiters = std::move(waiters)](const auto& reply) mutable {
                 OnReply(coordinator, waiters, reply);
                 SendQuery(coordinator);
               });
}

void StatusResolver::OnReply(ShardId coordinator, Waiters& waiters, const pb::ShardReply& reply) {
  if (static_cast<size_t>(reply.statuses_size()) != waiters.size()) return;
  auto status = reply.statuses().begin();
  for (auto& [number, tasks] : waiters) {
    if (status->pending()) {
      for (Task& task : tasks) task();
    } else {
      pb::Resolve resolve;
      *resolve.mutable_transaction() = MakeTransactionId(coordinator, number);
      *resolve.mutable_committed_intent_ids() = status->committed_intent_ids();
      on_decided_(std::move(resolve));
    }
    ++status;
  }
}

pb::ShardReply AnswerStatusQuery(const ShardState& state, const OptimisticRenames& renames,
                                 const pb::StatusQuery& query) {
  pb::ShardReply reply;
  for (const uint64_t number : query.numbers()) {
    pb::TransactionStatus& status = *reply.add_statuses();
    if (renames.IsOpen(number)) {
      RIDGEWAY_COVER("shard.status_optimistic");
      status.set_pending(true);
      continue;
    }
    const auto found = state.transactions.find(number);
    if (found == state.transactions.end()) {
      RIDGEWAY_COVER("shard.status_absent");
      continue;
    }
    status.set_pending(!found->second.committed());
    for (const pb::Participant& participant : found->second.participants()) {
      if (participant.shard() != query.participant()) continue;
      RIDGEWAY_COVER("shard.status_committed");
      *status.mutable_committed_intent_ids() = participant.intent_ids();
    }
  }
  return reply;
}

}  // namespace ridgeway
