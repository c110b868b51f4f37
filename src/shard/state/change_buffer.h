#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/memory_budget.h"
#include "protocol/change_feed.pb.h"
#include "protocol/change_record.h"

namespace ridgeway {

// The latest records of a shard's change feed. The epoch and the next sequence are replicated, so a
// record has the same position on every replica. After StartHistory, so are the history hash and
// the trailing records, which follow the last change. Which other records a replica holds is not.
class ChangeBuffer {
 public:
  uint64_t epoch() const { return epoch_; }
  bool is_enabled() const { return IsEnabledEpoch(epoch_); }
  uint64_t next_sequence() const { return next_sequence_; }
  std::optional<uint64_t> history_hash() const { return history_hash_; }  // At next_sequence.
  bool is_initial() const { return epoch_ == 0 && next_sequence_ == 0; }

  // The buffer exceeds it by at most one record.
  void set_capacity_bytes(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  pb::ChangeFeedState SaveState() const;

  // Keeps only the trailing records of `state`.
  void RestoreState(const pb::ChangeFeedState& state);

  // For a shard that has reached kFeedHistoryFeatureVersion. Only the first call has an effect.
  void StartHistory();

  // Each of these two drops all records, unless `epoch` is not higher than the present one.
  // `seed` enters the history hash, since no record has the writes from while the feed was off.
  void RaiseEpoch(uint64_t epoch, uint64_t seed = 0);
  // Continues at a sequence that no cursor has, even one from a part of the log that was lost.
  void ExpireCursors(uint64_t incarnation);

  // Requires is_enabled. `append_change(std::string&)` may extend a record that has no change.
  template <typename AppendChange>
  void AppendRecord(const FeedRecord& record, AppendChange append_change) {
    std::string& output = PrepareChunk();
    const size_t start_offset = StartFeedRecord(record, output);
    const size_t change_offset = output.size() - record.change.size();
    append_change(output);
    FinishRecord(start_offset, /*has_change=*/output.size() > change_offset, output);
  }
  void AppendRecord(const FeedRecord& record) {
    AppendRecord(record, [](std::string&) {});
  }

  // True if it holds each record from `sequence` on, of which there may be none.
  bool HasRecordsFrom(uint64_t sequence) const;

  // Requires HasRecordsFrom. Returns the ExtendHistoryHash of the records between StartHistory and
  // `sequence`, or nothing if `sequence` is earlier.
  std::optional<uint64_t> ComputeHistoryHash(uint64_t sequence) const;

  // Requires HasRecordsFrom. Returns one record at least, if there is any.
  pb::ReadChangesReply ReadRecords(uint64_t sequence, size_t max_bytes) const;

 private:
  struct Chunk {
    uint64_t first_sequence = 0;
    std::optional<uint64_t> history_hash;  // At `first_sequence`.
    std::string records;
  };

  std::string& PrepareChunk();
  void FinishRecord(size_t start_offset, bool has_change, std::string& output);
  void ClearTrailingRecords();
  void TrimTrailingRecords();
  void DropRecords();
  std::deque<Chunk>::const_iterator FindChunk(uint64_t sequence) const;

  uint64_t epoch_ = 0;
  uint64_t next_sequence_ = 0;
  std::optional<uint64_t> history_hash_;
  Chunk trailing_;  // A copy. Without a `history_hash_`, it stays empty.
  uint64_t capacity_bytes_ = kMaxChangeBufferBytes;
  uint64_t full_chunk_bytes_ = 0;  // The memory of all chunks but the last.
  std::deque<Chunk> chunks_;
};

}  // namespace ridgeway
