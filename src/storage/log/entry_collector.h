#pragma once

#include <deque>
#include <map>
#include <optional>

#include "storage/log/index.h"

namespace ridgeway::wal {

// Collects the live entries while recovery replays the batches. It frees an entry as soon as a
// batch discards it, so its memory does not grow with the size of the segments.
class EntryCollector {
 public:
  // See SharedLogOptions::omitted_entry_type.
  explicit EntryCollector(std::optional<uint8_t> omitted_type) : omitted_type_(omitted_type) {}

  // Requires that `index` has applied `records`.
  void AddBatch(std::string_view records, const Index& index);

  // Sets `entries` and `last_omitted_index` of `output`.
  void MoveEntries(GroupId group, RecoveredGroup& output);

 private:
  struct GroupEntries {
    std::deque<LogEntry> entries;  // Consecutive.
    LogIndex last_omitted_index = 0;
  };

  LogEntry* AddEntry(const Record& record);
  void TrimEntries(const GroupIndex& index, GroupEntries& group) const;

  const std::optional<uint8_t> omitted_type_;
  std::map<GroupId, GroupEntries> groups_;
};

}  // namespace ridgeway::wal
