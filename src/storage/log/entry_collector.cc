#include "storage/log/entry_collector.h"

#include "storage/log/reader.h"

namespace ridgeway::wal {

void EntryCollector::AddBatch(std::string_view records, const Index& index) {
  CopyEntries(records, [this](const Record& record) { return AddEntry(record); });
  for (auto group = groups_.begin(); group != groups_.end();) {
    const auto indexed = index.GetGroups().find(group->first);
    if (indexed == index.GetGroups().end() || indexed->second.extents.empty()) {
      group = groups_.erase(group);
    } else {
      TrimEntries(indexed->second, group++->second);
    }
  }
}

void EntryCollector::MoveEntries(GroupId group, RecoveredGroup& output) {
  const auto node = groups_.extract(group);
  if (!node) return;
  auto& [entries, last_omitted_index] = node.mapped();
  output.entries.assign(std::move_iterator(entries.begin()), std::move_iterator(entries.end()));
  output.last_omitted_index = last_omitted_index;
}

LogEntry* EntryCollector::AddEntry(const Record& record) {
  auto& [entries, last_omitted_index] = groups_[record.group];
  while (!entries.empty() && entries.back().index + 1 != record.index) entries.pop_back();
  last_omitted_index = std::min(last_omitted_index, record.index - 1);
  return &entries.emplace_back();
}

void EntryCollector::TrimEntries(const GroupIndex& index, GroupEntries& group) const {
  auto& [entries, last_omitted_index] = group;
  const LogIndex first_index = index.extents.front().first_index;
  while (entries.front().index < first_index) entries.pop_front();
  if (!omitted_type_) return;
  const LogIndex commit_index = std::min(index.hard_state.commit_index, index.GetLastIndex());
  for (LogIndex next = std::max(last_omitted_index + 1, first_index); next <= commit_index;
       ++next) {
    LogEntry& entry = entries.at(next - first_index);
    if (entry.type == *omitted_type_) std::string().swap(entry.data);
    last_omitted_index = next;
  }
}

}  // namespace ridgeway::wal
