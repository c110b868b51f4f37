#include "storage/log/index.h"

#include <algorithm>

namespace ridgeway::wal {
namespace {

// Each extent costs one disk read, and the lane has other work.
constexpr size_t kMaxExtentsPerRead = 1024;

void ClipFront(LogIndex first_index, Extent& extent) {
  if (extent.first_index >= first_index) return;
  extent.entry_count = extent.GetEndIndex() - first_index;
  extent.first_index = first_index;
}

bool AddEntry(BatchLocation location, const Record& record, GroupIndex& group) {
  if (record.index <= group.base_index) return false;
  std::deque<Extent>& extents = group.extents;
  while (!extents.empty() && extents.back().first_index >= record.index) extents.pop_back();
  if (!extents.empty()) {
    if (record.index > extents.back().GetEndIndex()) return false;
    extents.back().entry_count = record.index - extents.back().first_index;
  }
  if (extents.empty() || extents.back().location != location) {
    extents.push_back({location, record.index});
  }
  ++extents.back().entry_count;
  extents.back().data_bytes += record.data.size();
  return true;
}

void Compact(const Record& record, GroupIndex& group) {
  if (record.index < group.base_index) return;
  group.base_index = record.index;
  group.base_term = record.term;
  std::deque<Extent>& extents = group.extents;
  while (!extents.empty() && extents.front().GetEndIndex() <= record.index + 1) extents.pop_front();
  if (!extents.empty()) ClipFront(record.index + 1, extents.front());
}

}  // namespace

bool Index::ApplyBatch(BatchLocation location, std::string_view payload) {
  Record record;
  for (ByteReader reader(payload); !reader.empty();) {
    if (!DecodeRecord(reader, record) || !ApplyRecord(location, record)) return false;
  }
  return true;
}

bool Index::ApplyRecord(BatchLocation location, const Record& record) {
  switch (record.kind) {
    case RecordKind::kEntry:
      return AddEntry(location, record, groups_[record.group]);
    case RecordKind::kHardState:
      groups_[record.group].hard_state = {record.term, record.tag, record.index};
      return true;
    case RecordKind::kReset:
      groups_[record.group].extents.clear();
      groups_[record.group].base_index = 0;
      [[fallthrough]];
    case RecordKind::kCompact:
      Compact(record, groups_[record.group]);
      return true;
    case RecordKind::kRemoveGroup:
      groups_.erase(record.group);
      return true;
    case RecordKind::kGroupMetadata:
      groups_[record.group].metadata = record.data;
      return true;
    case RecordKind::kNodeMetadata:
      node_metadata_ = record.data;
      return true;
    case RecordKind::kCheckpoint:
      return DecodeCheckpoint(record.data, checkpoint_);
  }
  return false;
}

void Index::AppendState(std::string& payload) const {
  AppendRecord({.kind = RecordKind::kNodeMetadata, .data = node_metadata_}, payload);
  for (const auto& [id, group] : groups_) {
    const LogHardState& state = group.hard_state;
    AppendRecord({RecordKind::kHardState, id, state.commit_index, state.term, state.vote}, payload);
    AppendRecord({RecordKind::kCompact, id, group.base_index, group.base_term}, payload);
    AppendRecord({.kind = RecordKind::kGroupMetadata, .group = id, .data = group.metadata},
                 payload);
  }
}

std::vector<Extent> Index::FindExtents(GroupId group, LogIndex first_index, LogIndex last_index,
                                       size_t max_bytes) const {
  const auto found = groups_.find(group);
  if (found == groups_.end() || first_index <= found->second.base_index ||
      first_index > last_index) {
    return {};
  }
  const std::deque<Extent>& extents = found->second.extents;
  std::vector<Extent> result;
  size_t total_bytes = 0;
  for (auto iterator = std::ranges::upper_bound(extents, first_index, {}, &Extent::GetEndIndex);
       iterator != extents.end() && iterator->first_index <= last_index; ++iterator) {
    Extent& extent = result.emplace_back(*iterator);
    ClipFront(first_index, extent);
    extent.entry_count = std::min(extent.GetEndIndex() - 1, last_index) - extent.first_index + 1;
    total_bytes += extent.data_bytes;
    if (total_bytes >= max_bytes || result.size() == kMaxExtentsPerRead) break;
  }
  return result;
}

Generation Index::GetOldestGeneration(Generation limit) const {
  for (const auto& [id, group] : groups_) {
    if (!group.extents.empty()) limit = std::min(limit, group.extents.front().location.generation);
  }
  return limit;
}

std::vector<GroupId> Index::GetGroupsWithEntriesUpTo(Generation generation) const {
  std::vector<GroupId> ids;
  for (const auto& [id, group] : groups_) {
    if (!group.extents.empty() && group.extents.front().location.generation <= generation) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace ridgeway::wal
