#include "shard/garbage/garbage_attribution.h"

#include <map>

#include "namespace/candidate_queue.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// A block counts until all of it has been collected.
constexpr uint64_t kBlockLocationCount = 4096;
constexpr uint64_t kSavedBlockCount = 32;  // Of each queue, approximately.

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

GarbageAttribution::BlockList GarbageAttribution::QueueShares::SaveBlocks() const {
  BlockList saved_blocks;
  for (auto block = blocks.begin(); block != blocks.end();) {
    const uint64_t max_end_sequence =
        block->first_sequence +
        (blocks.back().end_sequence - blocks.front().first_sequence) / kSavedBlockCount;
    pb::AttributedBlock& saved = *saved_blocks.Add();
    saved.set_first_sequence(block->first_sequence);
    absl::btree_map<ReleaseOwner, uint64_t> counts;
    for (; block != blocks.end() && block->first_sequence <= max_end_sequence; ++block) {
      saved.set_end_sequence(block->end_sequence);
      for (const auto& [owner, count] : block->counts) counts[owner] += count;
    }
    for (const auto& [owner, count] : counts) {
      pb::AttributedBlock::Share& share = *saved.add_shares();
      share.set_directory_id(owner.directory);
      share.set_quota_key(owner.quota);
      share.set_location_count(count);
    }
  }
  return saved_blocks;
}

void GarbageAttribution::QueueShares::RestoreBlocks(const BlockList& saved_blocks) {
  *this = {};
  for (const pb::AttributedBlock& saved : saved_blocks) {
    Block& block = blocks.emplace_back(Block{saved.first_sequence(), saved.end_sequence()});
    for (const pb::AttributedBlock::Share& share : saved.shares()) {
      const auto count = static_cast<int64_t>(share.location_count());
      block.counts[{share.directory_id(), share.quota_key()}] += count;
      AddCount(directory_counts, share.directory_id(), count);
      AddCount(quota_counts, share.quota_key(), count);
    }
  }
}

void GarbageAttribution::SaveBlocks(pb::ShardMetadata& metadata) const {
  *metadata.mutable_garbage_blocks() = garbage_.SaveBlocks();
  *metadata.mutable_candidate_blocks() = candidates_.SaveBlocks();
}

void GarbageAttribution::RestoreBlocks(const pb::ShardMetadata& metadata) {
  garbage_.RestoreBlocks(metadata.garbage_blocks());
  candidates_.RestoreBlocks(metadata.candidate_blocks());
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
