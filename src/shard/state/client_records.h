#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

#include "namespace/operations/write_executor.h"

namespace ridgeway {

struct RetryRecord {
  uint64_t sequence = 0;
  uint64_t transaction = 0;  // If not 0, the write is in progress and has no result.
  WriteResult result;
};

// The retry records of one client, in sequence order. They are packed into two arrays, so a write
// needs no allocation. The entry of a returned record is valid until the next change.
class ClientRecords {
 public:
  size_t size() const { return slots_.size() - first_index_; }
  RetryRecord operator[](size_t index) const { return GetRecord(first_index_ + index); }
  std::optional<RetryRecord> Find(uint64_t sequence) const;

  // The size of all records, or of those below `sequence`. It depends only on their contents.
  size_t GetBytes() const { return GetBytesBeforeIndex(slots_.size()); }
  size_t GetBytesBelow(uint64_t sequence) const {
    return GetBytesBeforeIndex(FindLowerBound(sequence));
  }

  // Adds `record`, or replaces the one with its sequence. Returns the stored copy.
  RetryRecord Put(const RetryRecord& record);

  void EraseBelow(uint64_t sequence);

  // Starts to load the newest records. A client that once had two keeps its arrays on the heap.
  void PrefetchNewestRecords() const;

 private:
  struct Slot {
    uint64_t sequence = 0;
    uint32_t offset = 0;  // In `data_`, of the entry or the transaction number.
    Disposition disposition{};
    ErrorCode error{};
    bool is_transaction = false;
  };
  static_assert(sizeof(Slot) == kRetryRecordBytes);

  size_t FindLowerBound(uint64_t sequence) const;
  RetryRecord GetRecord(size_t index) const;
  size_t GetOffset(size_t index) const {
    return index < slots_.size() ? slots_[index].offset : data_.size();
  }
  size_t GetBytesBeforeIndex(size_t index) const {
    return (index - first_index_) * sizeof(Slot) + GetOffset(index) - GetOffset(first_index_);
  }
  void Compact();

  absl::InlinedVector<Slot, 1> slots_;
  absl::InlinedVector<char, 32> data_;  // The result of one create fits inline.
  size_t first_index_ = 0;              // The slots before it are erased.
};

}  // namespace ridgeway
