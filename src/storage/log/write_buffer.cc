#include "storage/log/write_buffer.h"

#include <algorithm>

#include "base/check.h"

namespace ridgeway::wal {

WriteBuffer::WriteBuffer(const Index& index, size_t max_chunk_bytes)
    : max_chunk_bytes_(max_chunk_bytes) {
  for (const auto& [id, group] : index.GetGroups()) {
    GroupQueue& queue = queues_[id];
    queue.base_index = group.base_index;
    queue.last_index = group.GetLastIndex();
  }
}

void WriteBuffer::GroupQueue::TrackIndexes(const Record& record) {
  if (record.kind == RecordKind::kEntry) {
    RIDGEWAY_CHECK(base_index < record.index && record.index <= last_index + 1);
    last_index = record.index;
  } else if (record.kind == RecordKind::kCompact) {
    base_index = std::max(base_index, record.index);
    last_index = std::max(last_index, record.index);
  } else if (record.kind == RecordKind::kReset || record.kind == RecordKind::kRemoveGroup) {
    base_index = last_index = record.index;
  }
}

WriteBuffer::BufferedWrite WriteBuffer::Add(const Record& record, TimePoint now,
                                            bool joins_previous) {
  GroupQueue& queue = queues_[record.group];
  queue.TrackIndexes(record);
  if (queue.chunks.empty() || queue.chunks.back().is_committing ||
      (!joins_previous &&
       queue.chunks.back().records.size() + record.data.size() > max_chunk_bytes_)) {
    RIDGEWAY_CHECK(!joins_previous);
    queue.chunks.push_back(
        {std::exchange(queue.unused_buffer, {}), std::max(now, queue.throttle_end_time)});
    ++chunk_count_;
  }
  Chunk& chunk = queue.chunks.back();
  const size_t previous_bytes = chunk.records.size();
  AppendRecord(record, chunk.records);
  queue.byte_count += chunk.records.size() - previous_bytes;
  chunk.last_sequence = ++last_sequence_;
  return {last_sequence_, queue.chunks.front().ready_time};
}

void WriteBuffer::StartCommit(TimePoint now, Duration chunk_interval, std::string& payload) {
  for (auto& [id, queue] : queues_) {
    if (queue.chunks.empty() || queue.chunks.front().ready_time > now) continue;
    Chunk& chunk = queue.chunks.front();
    chunk.is_committing = true;
    payload.append(chunk.records);
    if (chunk_interval == 0ns) continue;
    const size_t charged_bytes = std::min(chunk.records.size(), max_chunk_bytes_);
    queue.throttle_end_time = now + Duration(chunk_interval * charged_bytes / max_chunk_bytes_);
    if (queue.chunks.size() > 1) queue.chunks[1].ready_time = queue.throttle_end_time;
  }
}

void WriteBuffer::FinishCommit(std::vector<DurableWrite>& durable_writes) {
  durable_writes.clear();
  for (auto& [id, queue] : queues_) {
    if (queue.chunks.empty() || !queue.chunks.front().is_committing) continue;
    Chunk& chunk = queue.chunks.front();
    durable_writes.push_back({id, chunk.last_sequence});
    queue.byte_count -= chunk.records.size();
    if (chunk.records.size() <= max_chunk_bytes_) {
      queue.unused_buffer = std::move(chunk.records);
      queue.unused_buffer.clear();
    }
    queue.chunks.pop_front();
    --chunk_count_;
  }
  // A queue in its initial state, such as that of a removed group, is the same as none.
  std::erase_if(queues_, [](const auto& item) {
    return item.second.chunks.empty() && item.second.last_index == 0;
  });
}

size_t WriteBuffer::GetBytes(GroupId group) const {
  const auto found = queues_.find(group);
  return found == queues_.end() ? 0 : found->second.byte_count;
}

LogIndex WriteBuffer::GetBaseIndex(GroupId group) const {
  const auto found = queues_.find(group);
  return found == queues_.end() ? 0 : found->second.base_index;
}

TimePoint WriteBuffer::GetEarliestReadyTime() const {
  TimePoint earliest = TimePoint::max();
  for (const auto& [id, queue] : queues_) {
    if (!queue.chunks.empty()) earliest = std::min(earliest, queue.chunks.front().ready_time);
  }
  return earliest;
}

}  // namespace ridgeway::wal
