#include "shard/garbage/garbage_attribution.h"

#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// A block counts until all of it has been collected.
constexpr uint64_t kBlockLocationCount = 4096;

}  // namespace

void GarbageAttribution::AddRelease(EntryId directory, uint64_t first,
                                    const pb::GarbageQueueHeader& queue) {
  const uint64_t end = queue.next_sequence();
  if (!blocks_.empty()) first = std::max(first, blocks_.back().end_sequence);
  if (first >= end) return;
  if (blocks_.empty() || first >= blocks_.back().first_sequence + kBlockLocationCount) {
    blocks_.push_back({.first_sequence = first});
  }
  blocks_.back().end_sequence = end;
  blocks_.back().counts[directory] += end - first;
  counts_[directory] += end - first;
}

void GarbageAttribution::RemoveCollected(const pb::GarbageQueueHeader& queue) {
  const uint64_t collected_end = queue.next_sequence() - queue.location_count();
  for (; !blocks_.empty() && blocks_.front().end_sequence <= collected_end; blocks_.pop_front()) {
    for (const auto& [directory, count] : blocks_.front().counts) {
      counts_[directory] -= count;
      if (counts_[directory] == 0) counts_.erase(directory);
    }
  }
}

uint64_t GarbageAttribution::GetQueuedBytes(EntryId directory) const {
  const auto found = counts_.find(directory);
  return found == counts_.end() ? 0 : found->second * kTypicalGarbageLocationBytes;
}

}  // namespace ridgeway
