#include "namespace/directory_cache.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "storage/tree/arena_pool.h"

namespace ridgeway {
namespace {

constexpr uint64_t kMinEntriesPerBucket = 64;
constexpr uint64_t kMinBucketLimit = 8;
constexpr uint64_t kSmallTreeBucketLimit = 2048;  // The depth of the deepest path.
constexpr uint64_t kMaxBucketCount = 1 << 17;     // 16 MiB.

// At this load, nearly all distinct names are in their primary bucket.
constexpr size_t kBucketsPerUsedSlot = 2;

size_t GetBucketLimit(uint64_t entry_count) {
  return std::clamp(entry_count / kMinEntriesPerBucket,
                    std::clamp(entry_count, kMinBucketLimit, kSmallTreeBucketLimit),
                    kMaxBucketCount);
}

}  // namespace

void DirectoryCache::Insert(const EntryKey& key, const Directory& directory, uint64_t entry_count) {
  static_assert(sizeof(Slot) == kCacheLineBytes && kMaxBucketCount <= kHashMask);
  if (key.name.size() > sizeof(Slot::name)) return;
  const size_t bucket_limit = GetBucketLimit(entry_count);
  if (bucket_count_ >= 2 * bucket_limit) *this = DirectoryCache();
  Invalidate(key);  // Several walks of one batch may have missed `key`.
  while (bucket_count_ < std::min(kBucketsPerUsedSlot * used_slot_count_, bucket_limit)) {
    AddBucket();
  }

  const auto candidates = GetCandidateSlots(key);
  const auto* chosen = std::ranges::find(candidates, 0U, &Slot::parent);
  if (chosen == candidates.end()) {
    chosen = &candidates[eviction_count_++ % candidates.size()];
  } else {
    ++used_slot_count_;
  }
  Slot& slot = **chosen;
  slot = {key.directory, directory, key.hash & kHashMask, static_cast<uint8_t>(key.name.size())};
  key.name.copy(slot.name, key.name.size());
}

void DirectoryCache::Invalidate(const EntryKey& key) {
  for (Slot* slot : GetCandidateSlots(key)) {
    if (!slot->Matches(key)) continue;
    slot->parent = 0;
    --used_slot_count_;
  }
}

std::array<DirectoryCache::Slot*, 4> DirectoryCache::GetCandidateSlots(const EntryKey& key) const {
  Bucket& primary = GetPrimaryBucket(key.hash);
  Bucket& secondary = GetSecondaryBucket(key.directory, key.hash);
  return {&primary.front(), &primary.back(), &secondary.front(), &secondary.back()};
}

// A large cache takes its segments from arenas, so that it needs few TLB entries.
void DirectoryCache::AddSegment() {
  constexpr size_t kSegmentsPerArena = tree::kArenaBytes / (kSegmentBucketCount * sizeof(Bucket));
  if (segments_.size() < kSegmentsPerArena) {
    allocations_.emplace_back(new Bucket[kSegmentBucketCount],
                              [](void* buckets) { delete[] static_cast<Bucket*>(buckets); });
  } else if (segments_.size() % kSegmentsPerArena == 0) {
    allocations_.emplace_back(tree::AcquireArena(), tree::ReleaseArena);
  } else {
    return segments_.push_back(segments_.back() + kSegmentBucketCount);
  }
  segments_.push_back(static_cast<Bucket*>(allocations_.back().get()));
}

// Splits the bucket to which the index of the new bucket has mapped so far.
void DirectoryCache::AddBucket() {
  const size_t index = bucket_count_++;
  if (index % kSegmentBucketCount == 0) AddSegment();
  index_mask_ = std::bit_ceil(bucket_count_) - 1;
  Bucket& new_bucket = GetBucket(index) = {};
  Bucket& old_bucket = GetBucket(index & index_mask_ >> 1);
  for (size_t way = 0; way < old_bucket.size(); ++way) {
    Slot& slot = old_bucket[way];
    if (slot.parent != 0 && &GetPrimaryBucket(slot.hash) != &old_bucket &&
        &GetSecondaryBucket(slot.parent, slot.hash) != &old_bucket) {
      std::swap(slot, new_bucket[way]);
    }
  }
}

}  // namespace ridgeway
