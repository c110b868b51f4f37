#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// With more hinted shards than this, or while any shard is suspected, each must answer a probe
// before any is locked. A paused participant then cannot keep the others' writes waiting.
inline constexpr size_t kMaxUnprobedShardCount = 2;

// `directory` is delegated.
std::set<ShardId> ListHintedShards(const EntrySlot& directory);

// Sends the first probes of a delegated directory's shards while the entry that begins its
// transaction commits, so that they add no latency. Their replies are only hints.
class SubtreeProbe {
 public:
  SubtreeProbe(const ShardContext& context, std::string_view prefix,
               const std::set<ShardId>& shards, Duration timeout);

  // Returns true if `shard` was asked about `prefix`, and TakeReply has not been called for it.
  bool HasCall(ShardId shard, std::string_view prefix) const;

  // Requires HasCall. `done` never runs inside this call.
  void TakeReply(ShardId shard, ShardReplyCallback done);

 private:
  struct Call {
    std::optional<pb::ShardReply> reply;
    ShardReplyCallback done;
  };

  void DeliverReply(ShardId shard);

  EventLoop& loop_;
  const std::string prefix_;
  std::map<ShardId, Call> calls_;
  ShardCaller caller_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
