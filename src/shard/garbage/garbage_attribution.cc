#include "shard/garbage/garbage_attribution.h"

#include <map>

#include "namespace/candidate_queue.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// A block counts until all of it has been collected.
constexpr uint64_t kBlockLocationCount = 4096;

using LocationCounts = absl::flat_hash_map<uint64_t, uint64_t>;

void AddCount(LocationCounts& counts, uint64_t key, int64_t change) {
  if (key == 0) return;
  uint64_t& count = counts[key];
  count += change;
  if (count == 0) counts.erase(key);
}

uint64_t GetLocationBytes(const LocationCounts& counts, uint64_t key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second * kTypicalGarbageLocationBytes;
}

}  // namespace

void GarbageAttribution::QueueShares::AddRange(ReleaseOwner owner, uint64_t first, uint64_t end) {
  if (!blocks.empty()) first = std::max(first, blocks.back().end_sequence);
  if (first >= end) return;
  if (blocks.empty() || first >= blocks.back().first_sequence + kBlockLocationCount) {
    blocks.push_back({.first_sequence = first});
  }
  const auto count = static_cast<int64_t>(end - first);
  blocks.back().end_sequence = end;
  blocks.back().counts[owner] += count;
  AddCount(directory_counts, owner.directory, count);
  AddCount(quota_counts, owner.quota, count);
}

void GarbageAttribution::QueueShares::RemoveBlocksBefore(uint64_t sequence) {
  for (; !blocks.empty() && blocks.front().end_sequence <= sequence; blocks.pop_front()) {
    for (const auto& [owner, count] : blocks.front().counts) {
      AddCount(directory_counts, owner.directory, -static_cast<int64_t>(count));
      AddCount(quota_counts, owner.quota, -static_cast<int64_t>(count));
    }
  }
}

void GarbageAttribution::AddRelease(ReleaseOwner owner, uint64_t first,
                                    const pb::GarbageQueueHeader& queue) {
  garbage_.AddRange(owner, first, queue.next_sequence());
}

void GarbageAttribution::AddCandidates(ReleaseOwner owner, uint64_t first,
                                       const CandidateQueue& queue) {
  candidates_.AddRange(owner, first, queue.next_sequence());
}

void GarbageAttribution::RemoveCollected(const pb::GarbageQueueHeader& queue) {
  garbage_.RemoveBlocksBefore(queue.next_sequence() - queue.location_count());
}

void GarbageAttribution::MoveSweptCandidates(const CandidateQueue& candidates, uint64_t first,
                                             const pb::GarbageQueueHeader& queue) {
  const uint64_t swept_end = candidates.next_sequence() - candidates.location_count();
  const uint64_t queued_count = queue.next_sequence() - first;
  std::map<ReleaseOwner, uint64_t> swept_counts;
  uint64_t total_count = 0;
  for (const Block& block : candidates_.blocks) {
    if (queued_count == 0 || block.first_sequence >= swept_end) break;
    for (const auto& [owner, count] : block.counts) {
      swept_counts[owner] += count;
      total_count += count;
    }
  }
  for (const auto& [owner, count] : swept_counts) {
    const uint64_t end = first + count * queued_count / std::max(total_count, queued_count);
    garbage_.AddRange(owner, std::exchange(first, end), end);
  }
  candidates_.RemoveBlocksBefore(swept_end);
}

uint64_t GarbageAttribution::GetQueuedBytes(EntryId directory) const {
  return GetLocationBytes(garbage_.directory_counts, directory) +
         GetLocationBytes(candidates_.directory_counts, directory);
}

std::map<QuotaKey, uint64_t> GarbageAttribution::ListQuotaBytes() const {
  std::map<QuotaKey, uint64_t> bytes_by_quota;
  for (const QueueShares* queue : {&garbage_, &candidates_}) {
    for (const auto& [quota, count] : queue->quota_counts) {
      bytes_by_quota[quota] += count * kTypicalGarbageLocationBytes;
    }
  }
  return bytes_by_quota;
}

}  // namespace ridgeway
