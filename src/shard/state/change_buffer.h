#pragma once

#include <deque>
#include <string>

#include "base/memory_budget.h"
#include "protocol/change_feed.pb.h"
#include "protocol/change_record.h"

namespace ridgeway {

// The latest records of a shard's change feed. The epoch, the next sequence and the history hash
// are replicated, so a record has the same position on every replica. Which records a replica still
// holds is not.
class ChangeBuffer {
 public:
  uint64_t epoch() const { return epoch_; }
  bool is_enabled() const { return IsEnabledEpoch(epoch_); }
  uint64_t next_sequence() const { return next_sequence_; }
  uint64_t history_hash() const { return history_hash_; }  // At next_sequence.
  bool is_initial() const { return epoch_ == 0 && next_sequence_ == 0; }

  // The buffer exceeds it by at most one record.
  void set_capacity_bytes(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  pb::ChangeFeedState SaveState() const;

  // Each of these three drops all records, unless `epoch` is not higher than the present one.
  void RestoreState(const pb::ChangeFeedState& state);
  // `seed` enters the history hash, since no record has the writes from while the feed was off.
  void RaiseEpoch(uint64_t epoch, uint64_t seed = 0);
  // Continues at a sequence that no cursor has, even one from a part of the log that was lost.
  void ExpireCursors(uint64_t incarnation);

  // Requires is_enabled. `append_change(std::string&)` may extend a record that has no change.
  template <typename AppendChange>
  void AppendRecord(const FeedRecord& record, AppendChange append_change) {
    std::string& output = PrepareChunk();
    const size_t start_offset = StartFeedRecord(record, output);
    append_change(output);
    FinishRecord(start_offset, output);
  }
  void AppendRecord(const FeedRecord& record) {
    AppendRecord(record, [](std::string&) {});
  }

  // True if it holds each record from `sequence` on, of which there may be none.
  bool HasRecordsFrom(uint64_t sequence) const;

  // Requires HasRecordsFrom. Returns the ExtendHistoryHash of the records before `sequence`.
  uint64_t ComputeHistoryHash(uint64_t sequence) const;

  // Requires HasRecordsFrom. Returns one record at least, if there is any.
  pb::ReadChangesReply ReadRecords(uint64_t sequence, size_t max_bytes) const;

 private:
  struct Chunk {
    uint64_t first_sequence = 0;
    uint64_t history_hash = 0;  // At `first_sequence`.
    std::string records;
  };

  std::string& PrepareChunk();
  void FinishRecord(size_t start_offset, std::string& output);
  void DropRecords();
  std::deque<Chunk>::const_iterator FindChunk(uint64_t sequence) const;

  uint64_t epoch_ = 0;
  uint64_t next_sequence_ = 0;
  uint64_t history_hash_ = 0;
  uint64_t capacity_bytes_ = kMaxChangeBufferBytes;
  uint64_t full_chunk_bytes_ = 0;  // The memory of all chunks but the last.
  std::deque<Chunk> chunks_;
};

}  // namespace ridgeway
