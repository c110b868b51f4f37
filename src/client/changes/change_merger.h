#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/change_feed.pb.h"
#include "protocol/change_record.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Merges the records of all shards into one sequence of changes. It keeps each shard's order, and
// has two rules:
// 1. A commit waits for the prepares that it names.
// 2. A resolution waits for the commit that names it.
// Each wait is for a record that really was applied earlier, so the merge cannot deadlock.
class ChangeMerger {
 public:
  explicit ChangeMerger(const pb::ChangeCursor& cursor);

  pb::ChangeCursor GetCursor() const;

  uint64_t cluster_id() const { return cluster_id_; }
  uint64_t epoch() const { return epoch_; }

  // Of the shard's first record that is not merged yet.
  uint64_t GetSequence(ShardId shard) const { return streams_.at(shard).sequence; }

  // At that sequence. A cursor of an earlier feature version has none, nor has a new shard.
  std::optional<uint64_t> GetHistoryHash(ShardId shard) const {
    return streams_.at(shard).history_hash;
  }
  void SetHistoryHash(ShardId shard, uint64_t hash) { streams_.at(shard).history_hash = hash; }

  // Returns the shards that have come to need their next records since the last call. The first
  // call returns all shards of the cursor. A commit may add another one.
  std::vector<ShardId> TakeDrainedShards() { return std::exchange(drained_shards_, {}); }

  // Requires that `shard` needs records, and that `records` has some.
  void AddRecords(ShardId shard, std::string records);

  // Merges until `changes` has `limit` items, or each shard waits or needs records. Appends only
  // the changes that concern the canonical `path`; see ReadChangesOptions.
  Status MergeChanges(std::string_view path, size_t limit, std::vector<Change>& changes);

 private:
  struct Stream {
    uint64_t sequence = 0;
    std::optional<uint64_t> history_hash;
    uint64_t last_intent_id = 0;
    std::vector<uint64_t> decided_intent_ids;
    std::string records;
    size_t offset = 0;  // Of the record `sequence`.
    bool is_ready = false;
    std::vector<ShardId> waiting_shards;  // For a prepare of this one.
  };

  Stream& FindOrAddStream(ShardId shard);
  void MarkReady(ShardId shard);

  // Returns false if the record must wait.
  bool TryPassRecord(ShardId shard, Stream& stream, const FeedRecord& record);

  const uint64_t cluster_id_;
  const uint64_t epoch_;
  std::map<ShardId, Stream> streams_;
  std::deque<ShardId> ready_shards_;  // Those whose next record may be able to pass.
  std::vector<ShardId> drained_shards_;
};

}  // namespace ridgeway
