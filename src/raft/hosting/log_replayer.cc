#include "raft/hosting/log_replayer.h"

#include "base/check.h"
#include "base/coverage.h"

namespace ridgeway::raft {

std::optional<LogEntry> LogReplayer::TakeEntry(LogIndex index, LogIndex last_index) {
  while (!entries_.empty() && entries_.front().index < index) entries_.pop_front();
  // The next read starts when the caller reaches the result of the latest one.
  if (!is_reading_ && index >= read_first_index_) {
    StartRead(entries_.empty() ? index : entries_.back().index + 1, last_index);
  }
  if (entries_.empty()) return std::nullopt;
  RIDGEWAY_CHECK(entries_.front().index == index);
  LogEntry entry = std::move(entries_.front());
  entries_.pop_front();
  return entry;
}

void LogReplayer::StartRead(LogIndex first_index, LogIndex last_index) {
  if (first_index > last_index) return;
  RIDGEWAY_COVER("raft.log_replayed_from_disk");
  is_reading_ = true;
  read_first_index_ = first_index;
  const auto finish_read = [this](Result<std::vector<LogEntry>> entries) {
    is_reading_ = false;
    if (entries.ok()) std::ranges::move(*entries, std::back_inserter(entries_));
    on_read_(entries.status(), read_first_index_);
  };
  log_.ReadEntries(group_, first_index, last_index, read_bytes_, guard_.Wrap(finish_read));
}

}  // namespace ridgeway::raft
