#pragma once

#include <map>
#include <vector>

#include "shard/coordination/optimistic_renames.h"
#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// A participant's queries for the status of transactions, batched for each coordinator. A
// participant never decides by timeout: only an answer resolves an intent.
class StatusResolver {
 public:
  using DecidedCallback = absl::AnyInvocable<void(pb::Resolve)>;

  // `on_decided` gets the resolution of each queried transaction that is no longer pending.
  StatusResolver(const ShardContext& context, DecidedCallback on_decided)
      : context_(context), caller_(context), on_decided_(std::move(on_decided)) {}

  // Runs `on_pending`, which may be null, if a query that is sent after this call finds the
  // transaction pending. Never runs it inside this call.
  void Query(const pb::TransactionId& transaction, Task on_pending);

 private:
  using Waiters = std::map<uint64_t, std::vector<Task>>;  // By transaction number.

  void SendQuery(ShardId coordinator);
  void OnReply(ShardId coordinator, Waiters& waiters, const pb::ShardReply& reply);

  const ShardContext& context_;
  ShardCaller caller_;
  DecidedCallback on_decided_;
  // A coordinator has an element while a query to it is in flight. The waiters need the next one.
  std::map<ShardId, Waiters> next_queries_;
  CallbackGuard guard_;
};

// The coordinator's answer, after a read confirmation.
pb::ShardReply AnswerStatusQuery(const ShardState& state, const OptimisticRenames& renames,
                                 const pb::StatusQuery& query);

}  // namespace ridgeway
