#pragma once

#include <cstddef>
#include <deque>
#include <string>

#include "raft/core/message.h"

namespace ridgeway::raft {

// The newest entries of a log, packed into chunks so that an entry costs no allocation.
class EntryCache {
 public:
  explicit EntryCache(LogIndex first_index) : first_index_(first_index) {}

  LogIndex GetFirstIndex() const { return first_index_; }
  LogIndex GetLastIndex() const { return first_index_ + slots_.size() - 1; }

  // The data stays valid until the entry is evicted, across calls of Append too.
  const EntryView& GetEntry(LogIndex index) const { return slots_.at(index - first_index_).entry; }

  // The size of the data, plus a fixed overhead.
  static size_t GetCost(const EntryView& entry) { return entry.data.size() + sizeof(Slot); }

  // The cost of the cached entries after `index`.
  size_t GetBytesAfter(LogIndex index) const;

  void Append(const EntryView& entry);

  // Requires `index` >= GetFirstIndex().
  void TruncateFrom(LogIndex index);

  // Evicts entries up to `index`, oldest first, while the cache exceeds `retained_bytes`.
  void EvictUpTo(LogIndex index, size_t retained_bytes);

 private:
  struct Slot {
    EntryView entry;
    uint64_t offset = 0;  // The total cost of all earlier entries.
  };

  struct Chunk {
    std::string bytes;  // Never grows beyond its capacity.
    LogIndex last_index = 0;
  };

  LogIndex first_index_;
  uint64_t end_offset_ = 0;
  std::deque<Slot> slots_;
  std::deque<Chunk> chunks_;
};

}  // namespace ridgeway::raft
