#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "shard/transaction/coordinator.h"

namespace ridgeway {

// Removes the boundaries that renames have left on this shard, without the controller. If the
// directory's entry is on this shard too, one log entry merges the partition. Otherwise the
// partition migrates to the entry's shard, which merges it when the migration commits.
class BoundaryMerger {
 public:
  BoundaryMerger(const ShardContext& context, CommandRunner& commands, Coordinator& coordinator);

  // Called after each log entry.
  void ScheduleScan();

 private:
  void ScanPartitions();
  void MergeLocally(EntryId directory_id);

  // The steps of one attempt for the first directory of queues_[queue_key].
  void LocateParent(ShardId queue_key);
  void Migrate(ShardId queue_key, ShardId destination);
  void FinishAttempt(ShardId queue_key, ErrorCode result);

  const ShardContext& context_;
  CommandRunner& commands_;
  Coordinator& coordinator_;
  ShardCaller caller_;
  // The version clock at the last scan, if that found no boundary to remove.
  std::optional<uint64_t> idle_version_;
  std::set<EntryId> pending_directories_;
  // By the shard that probably stores the directories' entries. A shard imports one partition at a
  // time, and one that is down must delay no other.
  std::map<ShardId, std::deque<EntryId>> queues_;
  size_t migration_count_ = 0;
  Timer scan_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
