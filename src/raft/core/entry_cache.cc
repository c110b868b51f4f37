#include "raft/core/entry_cache.h"

#include <algorithm>

namespace ridgeway::raft {
namespace {

// With a string's terminator, the largest size that jemalloc serves from its thread cache.
constexpr size_t kChunkBytes = (32 << 10) - 1;

}  // namespace

size_t EntryCache::GetBytesAfter(LogIndex index) const {
  const size_t slot_index = std::max(index + 1, first_index_) - first_index_;
  return slot_index < slots_.size() ? end_offset_ - slots_[slot_index].offset : 0;
}

void EntryCache::Append(const EntryView& entry) {
  const size_t size = entry.data.size();
  if (chunks_.empty() || chunks_.back().bytes.size() + size > chunks_.back().bytes.capacity()) {
    chunks_.emplace_back().bytes.reserve(std::max(kChunkBytes, size));
  }
  Chunk& chunk = chunks_.back();
  const char* data = chunk.bytes.data() + chunk.bytes.size();
  chunk.bytes.append(entry.data);
  slots_.push_back({{entry.term, entry.type, {data, size}}, end_offset_});
  chunk.last_index = GetLastIndex();
  end_offset_ += GetCost(entry);
}

void EntryCache::TruncateFrom(LogIndex index) {
  end_offset_ -= GetBytesAfter(index - 1);
  slots_.resize(index - first_index_);
  for (Chunk& chunk : chunks_) chunk.last_index = std::min(chunk.last_index, index - 1);
}

void EntryCache::EvictUpTo(LogIndex index, size_t retained_bytes) {
  while (first_index_ <= index && GetBytesAfter(0) > retained_bytes) {
    slots_.pop_front();
    ++first_index_;
  }
  while (!chunks_.empty() && chunks_.front().last_index < first_index_) chunks_.pop_front();
}

}  // namespace ridgeway::raft
