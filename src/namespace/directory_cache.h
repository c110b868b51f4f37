#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"
#include "storage/stored_entry.h"

namespace ridgeway {

// A cache of the entries of directories that are not delegated. It turns one step of a path walk
// from a tree descent into one cache miss.
//
// An entry is in one of two buckets. The primary bucket depends only on the name, so a walk loads
// those of all components at once. The secondary bucket depends on the parent too, and takes the
// names that many directories share.
class DirectoryCache {
 public:
  struct Directory {
    EntryId id;
    DirectoryKey children_key;
  };

  DirectoryCache() { AddBucket(); }

  const Directory* FindPrimary(const EntryKey& key) const {
    return FindDirectory(GetPrimaryBucket(key.hash), key);
  }
  const Directory* FindSecondary(const EntryKey& key) const {
    return FindDirectory(GetSecondaryBucket(key.directory, key.hash), key);
  }

  void PrefetchPrimary(NameHash hash) const { PrefetchBucket(GetPrimaryBucket(hash)); }
  void PrefetchSecondary(const EntryKey& key) const {
    PrefetchBucket(GetSecondaryBucket(key.directory, key.hash));
  }

  // The cache grows by linear hashing, a few buckets in each call, up to a size that depends on the
  // tree's `entry_count`.
  void Insert(const EntryKey& key, const Directory& directory, uint64_t entry_count);

  void Invalidate(const EntryKey& key);

 private:
  static constexpr unsigned kHashBitCount = 24;
  static constexpr NameHash kHashMask = (1U << kHashBitCount) - 1;
  static constexpr size_t kSegmentBucketCount = 1024;

  // Has no initializers, so that the memory of a segment is touched only when it is used.
  struct alignas(kCacheLineBytes) Slot {
    bool Matches(const EntryKey& key) const {
      return parent == key.directory && std::string_view(name, name_size) == key.name;
    }

    DirectoryKey parent;  // 0 if the slot is empty.
    Directory directory;
    NameHash hash : kHashBitCount;
    uint32_t name_size : 8;
    char name[36];  // A UUID fits.
  };
  using Bucket = std::array<Slot, 2>;

  static const Directory* FindDirectory(const Bucket& bucket, const EntryKey& key) {
    for (const Slot& slot : bucket) {
      if (slot.Matches(key)) return &slot.directory;
    }
    return nullptr;
  }

  static void PrefetchBucket(const Bucket& bucket) {
    PrefetchLine(&bucket.front());
    PrefetchLine(&bucket.back());
  }

  Bucket& GetBucket(size_t hash) const {
    size_t index = hash & index_mask_;
    index &= index_mask_ >> (index >= bucket_count_);
    return segments_[index / kSegmentBucketCount][index % kSegmentBucketCount];
  }
  Bucket& GetPrimaryBucket(NameHash hash) const { return GetBucket(hash); }
  Bucket& GetSecondaryBucket(DirectoryKey parent, NameHash hash) const {
    return GetBucket(hash ^ (parent * 0x9e3779b97f4a7c15 >> (64 - kHashBitCount)));
  }

  std::array<Slot*, 4> GetCandidateSlots(const EntryKey& key) const;
  void AddSegment();
  void AddBucket();

  size_t bucket_count_ = 0;
  size_t index_mask_ = 0;
  std::vector<Bucket*> segments_;
  std::vector<std::unique_ptr<void, void (*)(void*)>> allocations_;
  size_t used_slot_count_ = 0;
  size_t eviction_count_ = 0;
};

}  // namespace ridgeway
