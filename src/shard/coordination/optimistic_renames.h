#pragma once

#include <set>

#include "shard/coordination/shard_caller.h"
#include "shard/state/prepared_destination.h"

namespace ridgeway {

// The first phase of a file's rename across shards, before the source's shard has logged anything.
// The destination is prepared first, and the source is not locked. One log entry then validates the
// source and commits, so the client waits for two commits instead of three.
//
// An open transaction exists only in this object, which lives as long as the leadership. That is
// enough: a later leader finds the commit in its log, or else the transaction can never commit.
class OptimisticRenames {
 public:
  // Must propose the write with its argument, which has no transaction if the write must take the
  // general path. The argument is valid during the call.
  using ProposeCallback = absl::AnyInvocable<void(const PreparedDestination&)>;

  // `before_prepare` may send other calls, which can then share a commit with the prepare.
  OptimisticRenames(const ShardContext& context, Task before_prepare);

  size_t open_count() const { return open_numbers_.size(); }

  // Returns true if the transaction `number` is undecided and has no record.
  bool IsOpen(uint64_t number) const { return open_numbers_.contains(number); }

  // Returns true if the rename `request` moves an unlocked local file to another shard.
  bool IsEligible(const Request& request);

  // Requires that the last call of IsEligible was for `request`, and returned true.
  void Prepare(const Request& request, ProposeCallback propose);

  // Called directly after the write with `prepared` was applied.
  void Close(const PreparedDestination& prepared, bool committed);

 private:
  const ShardContext& context_;
  Task before_prepare_;
  ShardCaller caller_;
  EntrySlot source_;
  uint64_t last_number_;
  std::set<uint64_t> open_numbers_;
};

}  // namespace ridgeway
