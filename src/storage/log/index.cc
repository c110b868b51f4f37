#include "storage/log/index.h"

#include <algorithm>

namespace ridgeway::wal {
namespace {

// Each extent costs one disk read, and the executor has other work.
constexpr size_t kMaxExtentsPerRead = 1024;

void ClipFront(LogIndex first_index, Extent& extent) {
  if (extent.first_index >= first_index) return;
  extent.entry_count = extent.GetEndIndex() - first_index;
  extent.first_index = first_index;
}

Generation GetGeneration(const Extent& extent) { return extent.location.generation; }

std::vector<Extent> MergeExtents(const auto& begin, const auto& end,
                                 std::span<const MergedBatch> batches) {
  std::vector<Extent> merged;
  auto batch = batches.begin();
  for (auto iterator = begin; iterator != end; ++iterator) {
    const Extent& extent = *iterator;
    while (batch->source_end_offset <= extent.location.offset) ++batch;
    if (merged.empty() || merged.back().location != batch->location) {
      merged.push_back({batch->location, extent.first_index});
    }
    merged.back().entry_count += extent.entry_count;
    merged.back().data_bytes += extent.data_bytes;
  }
  return merged;
}

}  // namespace

bool Index::AddEntry(BatchLocation location, const Record& record, GroupIndex& group) {
  if (record.index <= group.base_index) return false;
  std::deque<Extent>& extents = group.extents;
  while (!extents.empty() && extents.back().first_index >= record.index) {
    CountAsDiscarded(extents.back());
    extents.pop_back();
  }
  if (!extents.empty()) {
    if (record.index > extents.back().GetEndIndex()) return false;
    extents.back().entry_count = record.index - extents.back().first_index;
  }
  if (extents.empty() || extents.back().location != location) {
    extents.push_back({location, record.index});
  }
  ++extents.back().entry_count;
  extents.back().data_bytes += record.data.size();
  SegmentUsage& usage = usage_.try_emplace(usage_.end(), location.generation)->second;
  usage.stored_bytes += record.data.size();
  usage.live_bytes += record.data.size();
  return true;
}

void Index::Compact(const Record& record, GroupIndex& group) {
  if (record.index < group.base_index) return;
  group.base_index = record.index;
  group.base_term = record.term;
  std::deque<Extent>& extents = group.extents;
  while (!extents.empty() && extents.front().GetEndIndex() <= record.index + 1) {
    CountAsDiscarded(extents.front());
    extents.pop_front();
  }
  if (!extents.empty()) ClipFront(record.index + 1, extents.front());
}

void Index::DiscardEntries(GroupId group) {
  for (const Extent& extent : std::exchange(groups_[group].extents, {})) CountAsDiscarded(extent);
}

void Index::CountAsDiscarded(const Extent& extent) {
  usage_.at(extent.location.generation).live_bytes -= extent.data_bytes;
}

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
      DiscardEntries(record.group);
      groups_[record.group].base_index = 0;
      [[fallthrough]];
    case RecordKind::kCompact:
      Compact(record, groups_[record.group]);
      return true;
    case RecordKind::kDiscardEntries:
      DiscardEntries(record.group);
      return true;
    case RecordKind::kRemoveGroup:
      DiscardEntries(record.group);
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

SegmentUsage Index::GetUsage(Generation generation) const {
  const auto found = usage_.find(generation);
  return found == usage_.end() ? SegmentUsage() : found->second;
}

std::map<GroupId, uint64_t> Index::GetFirstLiveOffsets(Generation generation) const {
  std::map<GroupId, uint64_t> offsets;
  for (const GroupId id : GetGroupsWithEntriesUpTo(generation)) {
    const BatchLocation first = groups_.at(id).extents.front().location;
    offsets[id] = first.generation == generation ? first.offset : 0;
  }
  return offsets;
}

void Index::RelocateExtents(std::span<const MergedBatch> batches) {
  const Generation generation = batches.front().location.generation;
  SegmentUsage& usage = usage_[generation];
  usage.stored_bytes = usage.live_bytes;
  for (auto& [id, group] : groups_) {
    const auto begin = std::ranges::lower_bound(group.extents, generation, {}, GetGeneration);
    const auto end = std::ranges::upper_bound(group.extents, generation, {}, GetGeneration);
    const std::vector<Extent> merged = MergeExtents(begin, end, batches);
    group.extents.erase(std::ranges::copy(merged, begin).out, end);
  }
}

}  // namespace ridgeway::wal
