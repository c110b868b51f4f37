#include "shard/state/change_buffer.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"

namespace ridgeway {
namespace {

// A read searches one chunk for its first record.
constexpr size_t kChunkBytes = 32 << 10;
// Few records are larger, and so make their chunk grow.
constexpr size_t kChunkReserveBytes = 1 << 10;
// Above it, the older half of the trailing records is dropped. A migration adds about 20 bytes. It
// decides the replicated state, so another value needs a feature version.
constexpr size_t kMaxTrailingBytes = 64 << 10;

}  // namespace

pb::ChangeFeedState ChangeBuffer::SaveState() const {
  pb::ChangeFeedState state;
  state.set_epoch(epoch_);
  state.set_next_sequence(next_sequence_);
  if (!history_hash_) return state;
  state.set_history_hash(*history_hash_);
  state.set_trailing_records(trailing_.records);
  state.set_trailing_record_count(next_sequence_ - trailing_.first_sequence);
  state.set_trailing_history_hash(*trailing_.history_hash);
  return state;
}

void ChangeBuffer::RestoreState(const pb::ChangeFeedState& state) {
  epoch_ = state.epoch();
  next_sequence_ = state.next_sequence();
  history_hash_ = state.has_history_hash() ? std::optional(state.history_hash()) : std::nullopt;
  DropRecords();
  if (state.trailing_records().empty()) return;
  trailing_ = {next_sequence_ - state.trailing_record_count(), state.trailing_history_hash(),
               state.trailing_records()};
  chunks_.push_back(trailing_);
}

void ChangeBuffer::StartHistory() {
  if (history_hash_) return;
  history_hash_ = 0;
  ClearTrailingRecords();
}

void ChangeBuffer::RaiseEpoch(uint64_t epoch, uint64_t seed) {
  if (epoch <= epoch_) return;
  epoch_ = epoch;
  if (history_hash_) *history_hash_ ^= seed;
  DropRecords();
}

// The survivor of a recovery does not know how far the lost log had counted.
void ChangeBuffer::ExpireCursors(uint64_t incarnation) {
  next_sequence_ = XXH3_64bits_withSeed(&next_sequence_, sizeof(next_sequence_), incarnation) / 2;
  DropRecords();
}

void ChangeBuffer::DropRecords() {
  chunks_.clear();
  full_chunk_bytes_ = 0;
  ClearTrailingRecords();
}

void ChangeBuffer::ClearTrailingRecords() {
  trailing_.first_sequence = next_sequence_;
  trailing_.history_hash = history_hash_;
  trailing_.records.clear();
}

void ChangeBuffer::TrimTrailingRecords() {
  if (trailing_.records.size() <= kMaxTrailingBytes) return;
  ByteReader reader(trailing_.records);
  for (; reader.remaining().size() > kMaxTrailingBytes / 2; ++trailing_.first_sequence)
    trailing_.history_hash = ExtendHistoryHash(*trailing_.history_hash, ReadFeedRecord(reader));
  trailing_.records.erase(0, trailing_.records.size() - reader.remaining().size());
}

std::string& ChangeBuffer::PrepareChunk() {
  if (!chunks_.empty()) {
    std::string& last = chunks_.back().records;
    const bool precedes_history = history_hash_ && !chunks_.back().history_hash;
    if (last.size() < kChunkBytes - kChunkReserveBytes && !precedes_history) return last;
    if (last.capacity() > kChunkBytes) last.shrink_to_fit();
    full_chunk_bytes_ += last.capacity();
  }
  std::string records;
  while (!chunks_.empty() && full_chunk_bytes_ + kChunkBytes > capacity_bytes_) {
    std::string& oldest = chunks_.front().records;
    full_chunk_bytes_ -= oldest.capacity();
    if (oldest.capacity() == kChunkBytes) records.swap(oldest);
    chunks_.pop_front();
  }
  records.clear();
  records.reserve(kChunkBytes);
  return chunks_.emplace_back(Chunk{next_sequence_, history_hash_, std::move(records)}).records;
}

void ChangeBuffer::FinishRecord(size_t start_offset, bool has_change, std::string& output) {
  FinishFeedRecord(start_offset, output);
  ++next_sequence_;
  if (!history_hash_) return;
  ByteReader reader(std::string_view(output).substr(start_offset));
  history_hash_ = ExtendHistoryHash(*history_hash_, ReadFeedRecord(reader));
  if (has_change) return ClearTrailingRecords();
  trailing_.records.append(output, start_offset);
  TrimTrailingRecords();
}

std::deque<ChangeBuffer::Chunk>::const_iterator ChangeBuffer::FindChunk(uint64_t sequence) const {
  return std::ranges::upper_bound(chunks_, sequence, {}, &Chunk::first_sequence) - 1;
}

bool ChangeBuffer::HasRecordsFrom(uint64_t sequence) const {
  return sequence <= next_sequence_ &&
         sequence >= (chunks_.empty() ? next_sequence_ : chunks_.front().first_sequence);
}

std::optional<uint64_t> ChangeBuffer::ComputeHistoryHash(uint64_t sequence) const {
  RIDGEWAY_CHECK(HasRecordsFrom(sequence));
  if (sequence == next_sequence_) return history_hash_;
  const auto chunk = FindChunk(sequence);
  if (!chunk->history_hash) return std::nullopt;
  uint64_t hash = *chunk->history_hash;
  ByteReader reader(chunk->records);
  for (uint64_t hashed = chunk->first_sequence; hashed < sequence; ++hashed)
    hash = ExtendHistoryHash(hash, ReadFeedRecord(reader));
  return hash;
}

pb::ReadChangesReply ChangeBuffer::ReadRecords(uint64_t sequence, size_t max_bytes) const {
  RIDGEWAY_CHECK(HasRecordsFrom(sequence));
  pb::ReadChangesReply reply;
  reply.set_end_sequence(next_sequence_);
  if (sequence == next_sequence_) return reply;
  auto chunk = FindChunk(sequence);
  ByteReader reader(chunk->records);
  for (uint64_t skipped = chunk->first_sequence; skipped < sequence; ++skipped)
    ReadFeedRecord(reader);
  std::string& records = *reply.mutable_records();
  records = reader.remaining();
  while (++chunk != chunks_.end() && records.size() + chunk->records.size() <= max_bytes) {
    records.append(chunk->records);
  }
  reply.set_record_count((chunk == chunks_.end() ? next_sequence_ : chunk->first_sequence) -
                         sequence);
  return reply;
}

}  // namespace ridgeway
