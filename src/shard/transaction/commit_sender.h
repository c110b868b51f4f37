#pragma once

#include <functional>
#include <map>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// Tells participants of committed transactions, and repeats that until they have applied it. The
// commits for one shard share a call and a log entry.
class CommitSender {
 public:
  // Called once for each participant of a transaction, after it has resolved its intents.
  using ResolvedCallback = std::function<void(uint64_t number)>;

  CommitSender(const ShardContext& context, ResolvedCallback on_resolved)
      : caller_(context), on_resolved_(std::move(on_resolved)), timer_(context.loop) {}

  // Queues the commit for each participant of `record`, until a flush or for at most 1 ms.
  void Add(const pb::Transaction& record);

  bool HasQueuedCommits() const { return !queued_.empty(); }
  void Flush();
  void FlushShard(ShardId shard);

 private:
  void Send(ShardId shard, pb::ShardRequest request);

  ShardCaller caller_;
  ResolvedCallback on_resolved_;
  std::map<ShardId, pb::ShardRequest> queued_;
  Timer timer_;
};

}  // namespace ridgeway
