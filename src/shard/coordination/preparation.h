#pragma once

#include <map>
#include <vector>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// Leaves time to refuse a write within 500 ms.
inline constexpr Duration kMaxPrepareTimeout = 400ms;

// For a step of a transaction that holds locks. It follows the measured round trip.
Duration GetPrepareTimeout(const ShardContext& context);

// Fills `intent` for the rename `request`, whose source is in `source`.
void DescribeRename(const Namespace& name_space, const Request& request, const EntrySlot& source,
                    pb::DestinationIntent& intent);

// The part of DescribeRename that changes when `source` is delegated.
void DescribeSource(const Namespace& name_space, const EntrySlot& source,
                    pb::DestinationIntent& intent);

// The first phase of one transaction on its coordinator's leader. It lives until the decision is
// applied. It is not replicated: a new leader aborts each undecided transaction.
class Preparation {
 public:
  using DecideCallback = absl::AnyInvocable<void(pb::Decide)>;

  virtual ~Preparation() = default;

  // The prepared intents of each shard. A shard without any may still have one in progress.
  const std::map<ShardId, std::vector<uint64_t>>& participants() const { return participants_; }

  // The reason for an abort, for an operator.
  const Status& failure() const { return failure_; }

 protected:
  Preparation(const ShardContext& context, const pb::TransactionId& id, DecideCallback decide)
      : context_(context), id_(id), caller_(context), decide_(std::move(decide)) {}

  bool is_decided() const { return is_decided_; }

  pb::ShardRequest MakePrepareRequest() const;
  std::vector<uint64_t>& GetIntentIds(ShardId shard) { return participants_[shard]; }

  // Only the first call of either counts.
  void Commit(pb::Decide decide);
  void Abort(pb::Decide decide, Status failure);

  const ShardContext& context_;
  const pb::TransactionId id_;
  ShardCaller caller_;

 private:
  void Decide(pb::Decide decide);

  DecideCallback decide_;
  std::map<ShardId, std::vector<uint64_t>> participants_;
  Status failure_;
  bool is_decided_ = false;
};

}  // namespace ridgeway
