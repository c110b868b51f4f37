#include "shard/state/client_records.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxSpareBytes = 128;

// Removes the first `count` elements, and frees the capacity if most of it is unused.
template <typename Vector>
void RemovePrefix(Vector& vector, size_t count) {
  std::copy(vector.begin() + count, vector.end(), vector.begin());
  vector.resize(vector.size() - count);
  if (vector.capacity() > 8 * vector.size() + kMaxSpareBytes / sizeof(vector[0])) {
    vector.shrink_to_fit();
  }
}

// Includes the element after the last, which the next record overwrites.
template <typename Vector>
void PrefetchTail(const Vector& vector) {
  constexpr size_t kMaxCount = 4 * kCacheLineBytes / sizeof(vector[0]);
  const size_t count = std::min(vector.size(), kMaxCount);
  PrefetchBytes(vector.data() + vector.size() - count, (count + 1) * sizeof(vector[0]));
}

}  // namespace

void ClientRecords::PrefetchNewestRecords() const {
  if (slots_.capacity() == 1) return;
  PrefetchTail(slots_);
  PrefetchTail(data_);
}

size_t ClientRecords::FindLowerBound(uint64_t sequence) const {
  if (slots_.empty() || slots_.back().sequence < sequence) return slots_.size();
  return std::ranges::lower_bound(slots_.begin() + first_index_, slots_.end(), sequence, {},
                                  &Slot::sequence) -
         slots_.begin();
}

RetryRecord ClientRecords::GetRecord(size_t index) const {
  const Slot& slot = slots_[index];
  const std::string_view bytes(data_.data() + slot.offset, GetOffset(index + 1) - slot.offset);
  if (slot.is_transaction) return {slot.sequence, ByteReader(bytes).ReadFixed<uint64_t>()};
  return {slot.sequence, 0, {slot.disposition, slot.error, bytes}};
}

std::optional<RetryRecord> ClientRecords::Find(uint64_t sequence) const {
  const size_t index = FindLowerBound(sequence);
  if (index == slots_.size() || slots_[index].sequence != sequence) return std::nullopt;
  return GetRecord(index);
}

RetryRecord ClientRecords::Put(const RetryRecord& record) {
  const bool is_transaction = record.transaction != 0;
  const std::string_view bytes =
      is_transaction ? std::string_view(reinterpret_cast<const char*>(&record.transaction),
                                        sizeof(record.transaction))
                     : record.result.entry;
  const size_t index = FindLowerBound(record.sequence);
  const Slot slot{record.sequence, static_cast<uint32_t>(GetOffset(index)),
                  record.result.disposition, record.result.error, is_transaction};
  if (index == slots_.size()) {
    slots_.push_back(slot);
    data_.insert(data_.end(), bytes.begin(), bytes.end());
    return GetRecord(index);
  }
  if (slots_[index].sequence == slot.sequence) {
    slots_[index] = slot;
  } else {
    slots_.insert(slots_.begin() + index, slot);
  }

  const size_t old_end = GetOffset(index + 1);
  const size_t new_end = slot.offset + bytes.size();
  const size_t tail_bytes = data_.size() - old_end;
  if (new_end > old_end) data_.resize(new_end + tail_bytes);
  if (tail_bytes > 0) std::memmove(data_.data() + new_end, data_.data() + old_end, tail_bytes);
  if (new_end < old_end) data_.resize(new_end + tail_bytes);
  bytes.copy(data_.data() + slot.offset, bytes.size());
  for (size_t later = index + 1; later < slots_.size(); ++later) {
    slots_[later].offset += new_end - old_end;
  }
  return GetRecord(index);
}

void ClientRecords::EraseBelow(uint64_t sequence) {
  // The usual case: a client that sends one write at a time.
  if (slots_.capacity() == 1 && data_.capacity() <= kMaxSpareBytes &&
      FindLowerBound(sequence) == 1) {
    slots_.pop_back();
    return data_.resize(0);
  }
  first_index_ = FindLowerBound(sequence);
  // Moves no more bytes than were erased, so the cost is amortized.
  if (first_index_ * sizeof(Slot) + GetOffset(first_index_) >= GetBytes()) Compact();
}

void ClientRecords::Compact() {
  const size_t erased_bytes = GetOffset(first_index_);
  RemovePrefix(data_, erased_bytes);
  RemovePrefix(slots_, std::exchange(first_index_, 0));
  for (Slot& slot : slots_) slot.offset -= erased_bytes;
}

}  // namespace ridgeway
