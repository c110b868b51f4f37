#pragma once

#include <deque>
#include <optional>

#include "storage/shared_log.h"

namespace ridgeway::raft {

// Streams the committed entries of one group from the shared log after a restart. It reads ahead of
// its caller by about twice `read_bytes`, whatever the length of the log.
class LogReplayer {
 public:
  // Runs after each read. An error names the `first_index` of that read.
  using Callback = absl::AnyInvocable<void(const Status&, LogIndex first_index)>;

  LogReplayer(SharedLog& log, GroupId group, size_t read_bytes, Callback on_read)
      : log_(log), group_(group), read_bytes_(read_bytes), on_read_(std::move(on_read)) {}

  // Returns the entry `index`, or nothing if the caller must wait for the callback. Reads no entry
  // after `last_index`. `index` never decreases.
  std::optional<LogEntry> TakeEntry(LogIndex index, LogIndex last_index);

  void Clear() { entries_.clear(); }

 private:
  void StartRead(LogIndex first_index, LogIndex last_index);

  SharedLog& log_;
  const GroupId group_;
  const size_t read_bytes_;
  Callback on_read_;
  std::deque<LogEntry> entries_;   // Consecutive.
  LogIndex read_first_index_ = 0;  // Of the latest read.
  bool is_reading_ = false;
  CallbackGuard guard_;
};

}  // namespace ridgeway::raft
