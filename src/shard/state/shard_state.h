#pragma once

#include <map>

#include "base/feature_version.h"
#include "namespace/namespace.h"
#include "namespace/operations/write_executor.h"
#include "namespace/repartition.h"
#include "protocol/shard.pb.h"
#include "shard/garbage/garbage_attribution.h"
#include "shard/state/change_buffer.h"
#include "shard/state/fence_table.h"
#include "shard/state/handover_log.h"
#include "shard/state/intent_table.h"
#include "shard/state/retry_table.h"

namespace ridgeway {

// The replicated state of one shard. Only the Apply functions of this directory modify it. They are
// deterministic and never wait: a command that meets a lock changes nothing and reports a Conflict.
struct ShardState {
  ShardState(ShardId shard, uint64_t hash_seed)
      : name_space(shard, hash_seed), executor(name_space) {}
  ShardState(const ShardState&) = delete;
  ShardState& operator=(const ShardState&) = delete;

  ShardId shard() const { return name_space.shard(); }

  // The memory of the entries and the retry table.
  uint64_t GetBytes() const { return name_space.tree().GetMemoryBytes() + retries.GetBytes(); }

  // A shard that has ended a dispute has kept its incarnation.
  bool WasRecovered() const {
    return recovery.incarnation() > 0 || recovery.has_surviving_route_version();
  }

  // An import must not meet stale entries under the directory keys that it brings. An inline import
  // has none in the tree, so it bars no other. One that `merges_into_parent` adds no partition, and
  // two full shards may each need it from the other.
  bool CanImport(bool merges_into_parent = false) const;

  pb::Transaction& BeginTransaction(int64_t issued_at_us);
  const pb::Intent& AddIntent(pb::Intent intent);

  // Returns the partition that the open migration `number` exports, or null if it was cancelled.
  Partition* FindExportedPartition(uint64_t number) const;

  // Returns true if an unresolved intent with an id up to `max_id` would modify `partition`.
  bool HasIntentOn(const Partition& partition, uint64_t max_id = UINT64_MAX) const;

  // Returns true if `write` has not been executed and never will be. Valid on a lagging replica
  // too.
  bool IsFenced(const Request& write) const;

  // Leaves the field unset for version 5, so that `message` equals that of release 0.2.0.
  template <typename Message>
  void CopyFeatureVersionTo(Message& message) const {
    if (feature_version > kOldestFeatureVersion) message.set_feature_version(feature_version);
  }

  Namespace name_space;
  WriteExecutor executor;
  RetryTable retries;
  FenceTable fences;
  IntentTable intents;
  HandoverLog handovers;
  GarbageAttribution garbage_attribution;
  ChangeBuffer changes;
  std::map<uint64_t, pb::Transaction> transactions;  // Those that this shard coordinates.
  uint64_t last_intent_id = 0;
  uint64_t last_transaction_number = 0;
  ShardId max_known_shard = 0;  // See FindMaxKnownShard.
  pb::RecoveryState recovery;
  pb::ShardCounters counters;
  pb::ChangeHistory command_steps;  // With the controller's sequences.
  pb::ChangeHistory quota_changes;
  bool is_boundary_merging_enabled = false;  // See ApplyEnableBoundaryMerging.
  // Follows the cluster's version through the log. No other version may decide the result of an
  // entry.
  uint32_t feature_version = kOldestFeatureVersion;
};

}  // namespace ridgeway
