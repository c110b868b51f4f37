#pragma once

#include <string>
#include <string_view>

#include "shard/state/shard_state.h"

// Derives the records of the change feed while entries are applied. Each function but the last
// requires that the feed is on.
namespace ridgeway {

// Who sent a write, and when.
struct ChangeOrigin {
  std::string_view credential;
  int64_t time_ns = 0;
};

// `request` has just succeeded in the executor. `participant` is the prepared destination of a
// file's rename to another shard.
void RecordWrite(ShardState& state, const Request& request, const ChangeOrigin& origin,
                 const FeedRecord::Participant* participant = nullptr);

// Returns pb::Transaction::change for `request`, which the executor has just left to a transaction.
std::string EncodeChange(const ShardState& state, const Request& request,
                         const ChangeOrigin& origin);

// `transaction` is committed, and has its participants.
void RecordDecision(ShardState& state, const pb::Transaction& transaction);

void RecordPrepare(ShardState& state, const pb::Intent& intent);

// Call it before `resolve` is applied.
void RecordResolution(ShardState& state, const pb::Resolve& resolve);

// For a change that a participant has made by itself, which has no credential.
void RecordImplicitUpdate(ShardState& state, std::string_view path, const Entry& entry);

// Sets pb::ShardReply::change_position.
void DescribeChangePosition(const ShardState& state, pb::ShardReply& reply);

}  // namespace ridgeway
