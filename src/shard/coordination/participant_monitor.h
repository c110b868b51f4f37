#pragma once

#include <set>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// A shard that lets a prepare time out is suspected until it has committed an empty command.
// Transactions do not wait for it meanwhile, since they would hold their other locks. The duration
// of that commit extends later timeouts, so that a slow disk can meet them.
class ParticipantMonitor {
 public:
  explicit ParticipantMonitor(const ShardContext& context) : context_(context), caller_(context) {}

  const std::set<ShardId>& suspected_shards() const { return suspected_shards_; }

  // Returns true if a call to the owner of the entry `path` would go to a suspected shard.
  bool IsOwnerSuspected(std::string_view path) const;

  Duration GetStepTimeout() const;

  void RecordTimeout(ShardId shard);

  // Limits the rate at which transactions ask all shards for their partitions.
  bool TryStartSearch();

 private:
  void SendProbe(ShardId shard, Duration previous_latency);

  const ShardContext& context_;
  ShardCaller caller_;
  std::set<ShardId> suspected_shards_;
  Duration commit_latency_{};
  TimePoint commit_latency_expiry_;
  TimePoint next_search_time_;
};

}  // namespace ridgeway
