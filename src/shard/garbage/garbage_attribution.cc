#include "shard/garbage/garbage_attribution.h"

#include <map>

#include "namespace/candidate_queue.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// A block counts until all of it has been collected.
constexpr uint64_t kBlockLocationCount = 4096;

}  // namespace

void GarbageAttribution::QueueShares::AddRange(EntryId directory, uint64_t first, uint64_t end) {
  if (!blocks.empty()) first = std::max(first, blocks.back().end_sequence);
  if (first >= end) return;
  if (blocks.empty() || first >= blocks.back().first_sequence + kBlockLocationCount) {
    blocks.push_back({.first_sequence = first});
  }
  blocks.back().end_sequence = end;
  blocks.back().counts[directory] += end - first;
  counts[directory] += end - first;
}

void GarbageAttribution::QueueShares::RemoveBlocksBefore(uint64_t sequence) {
  for (; !blocks.empty() && blocks.front().end_sequence <= sequence; blocks.pop_front()) {
    for (const auto& [directory, count] : blocks.front().counts) {
      counts[directory] -= count;
      if (counts[directory] == 0) counts.erase(directory);
    }
  }
}

uint64_t GarbageAttribution::QueueShares::GetLocationCount(EntryId directory) const {
  const auto found = counts.find(directory);
  return found == counts.end() ? 0 : found->second;
}

void GarbageAttribution::AddRelease(EntryId directory, uint64_t first,
                                    const pb::GarbageQueueHeader& queue) {
  garbage_.AddRange(directory, first, queue.next_sequence());
}

void GarbageAttribution::AddCandidates(EntryId directory, uint64_t first,
                                       const CandidateQueue& queue) {
  candidates_.AddRange(directory, first, queue.next_sequence());
}

void GarbageAttribution::RemoveCollected(const pb::GarbageQueueHeader& queue) {
  garbage_.RemoveBlocksBefore(queue.next_sequence() - queue.location_count());
}

void GarbageAttribution::MoveSweptCandidates(const CandidateQueue& candidates, uint64_t first,
                                             const pb::GarbageQueueHeader& queue) {
  const uint64_t swept_end = candidates.next_sequence() - candidates.location_count();
  const uint64_t queued_count = queue.next_sequence() - first;
  std::map<EntryId, uint64_t> swept_counts;
  uint64_t total_count = 0;
  for (const Block& block : candidates_.blocks) {
    if (queued_count == 0 || block.first_sequence >= swept_end) break;
    for (const auto& [directory, count] : block.counts) {
      swept_counts[directory] += count;
      total_count += count;
    }
  }
  for (const auto& [directory, count] : swept_counts) {
    const uint64_t end = first + count * queued_count / std::max(total_count, queued_count);
    garbage_.AddRange(directory, std::exchange(first, end), end);
  }
  candidates_.RemoveBlocksBefore(swept_end);
}

uint64_t GarbageAttribution::GetQueuedBytes(EntryId directory) const {
  return (garbage_.GetLocationCount(directory) + candidates_.GetLocationCount(directory)) *
         kTypicalGarbageLocationBytes;
}

}  // namespace ridgeway
