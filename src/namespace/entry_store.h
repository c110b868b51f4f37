#pragma once

#include <optional>
#include <vector>

#include "namespace/candidate_queue.h"
#include "namespace/directory_cache.h"
#include "namespace/garbage_queue.h"
#include "namespace/quota_directories.h"
#include "protocol/namespace.pb.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// A directory's children in a hash range, and everything below them that is not delegated.
struct EntryRange {
  DirectoryKey directory = 0;
  HashRange range;
};

// Whom released locations count for. See release_owner.h.
struct ReleaseOwner {
  EntryId directory = 0;  // Of their partition, if that has a quota state.
  QuotaKey quota = 0;

  bool empty() const { return directory == 0 && quota == 0; }
  auto operator<=>(const ReleaseOwner&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct GarbageRange : EntryRange {
  ReleaseOwner owner;  // Not persistent.
};

enum class GarbageKind : uint8_t {
  kReleased,  // The last copy of its files, whose locations go to the garbage queue.
  kRemoved,   // A copy that owns no location. Its directory keys are never used again.
  kMigrated,  // Its directory keys are live on another shard, and could migrate here.
};

// All entries of one shard, whatever their partition: live, staged by an import, or garbage.
class EntryStore {
 public:
  EntryStore() = default;
  EntryStore(const EntryTree& tree, const pb::NamespaceState& state);

  const EntryTree& tree() const { return tree_; }

  // Without the records of the two queues.
  uint64_t GetEntryCount() const {
    return tree_.entry_count() - garbage_queue_.header().record_count() -
           candidate_queue_.record_count();
  }

  const DirectoryCache& directory_cache() const { return directory_cache_; }

  // Caches and returns the result of `lookup` if it is a directory that is not delegated.
  std::optional<DirectoryCache::Directory> CacheDirectory(const EntryLookup& lookup) const;

  bool IsEmpty(const EntryRange& entries) const;

  // See EntryTree::Put for `position`.
  void Put(const EntryKey& key, const StoredEntry& entry, EntryPosition* position = nullptr);
  void PutBatch(std::string_view batch);  // The result of an EntryBatchBuilder.
  void Erase(const EntryKey& key, EntryPosition* position = nullptr);

  // Schedules unreachable entries for Reclaim.
  void AddGarbage(GarbageKind kind, const EntryRange& entries, ReleaseOwner owner = {});
  // Undoes AddGarbage of kMigrated `entries`. Returns false if they are not scheduled.
  bool CancelMigratedGarbage(const EntryRange& entries);
  // Turns all kReleased entries into kRemoved ones, whose locations are not queued.
  void KeepLocationsOfReleasedGarbage();
  bool HasMigratedGarbage() const { return !migrated_garbage_.empty(); }
  bool HasReleasedGarbage() const { return !released_garbage_.empty(); }
  const std::vector<GarbageRange>& released_garbage() const { return released_garbage_; }
  bool HasGarbage() const {
    return HasMigratedGarbage() || HasReleasedGarbage() || !removed_garbage_.empty();
  }

  // Erases up to `max_entry_count` entries of garbage, migrated garbage first.
  // Calls `on_queued` after it has queued the locations of a range with an owner.
  void Reclaim(
      size_t max_entry_count,
      absl::FunctionRef<void(ReleaseOwner owner, uint64_t first_sequence)> on_queued =
          [](ReleaseOwner, uint64_t) {});

  GarbageQueue& garbage_queue() { return garbage_queue_; }
  const GarbageQueue& garbage_queue() const { return garbage_queue_; }

  const CandidateQueue& candidate_queue() const { return candidate_queue_; }

  // See kRecordsByWidthFeatureVersion.
  void EnableRecordsByWidth() {
    garbage_queue_.EnableRecordsByWidth();
    candidate_queue_.EnableRecordsByWidth();
  }

  // Queues those locations of `file` that are not `kept`: as candidates if the file is shared.
  void QueueLocations(const Entry& file, std::span<const Location> kept);
  // Does so only if the garbage queue is enabled.
  void ReleaseLocations(const Entry& file, std::span<const Location> kept);

  // Removes the candidates of those sequences. Queues those as garbage whose sequences
  // `is_unreferenced` accepts, and returns their number.
  size_t SweepCandidates(uint64_t first_sequence, uint64_t end_sequence,
                         absl::FunctionRef<bool(uint64_t sequence)> is_unreferenced);
  // Does the same for the candidates that `is_queued` accepts, and keeps the others.
  size_t QueueCandidates(uint64_t first_sequence, uint64_t end_sequence,
                         absl::FunctionRef<bool(uint64_t sequence)> is_queued);
  void RemoveCandidatesFrom(uint64_t sequence) {
    candidate_queue_.Remove(sequence, UINT64_MAX, tree_);
  }

  void RemoveQueuedLocations(uint64_t first_sequence, uint64_t end_sequence) {
    garbage_queue_.Remove(first_sequence, end_sequence, tree_);
  }
  void RemoveQueuedLocationsIf(uint64_t first_sequence, uint64_t end_sequence,
                               absl::FunctionRef<bool(uint64_t sequence)> is_removed) {
    garbage_queue_.RemoveIf(first_sequence, end_sequence, is_removed, tree_);
  }
  void SkipGarbageSequences(uint64_t count) { garbage_queue_.SkipSequences(count, tree_); }

  // See EntryTree::Compact. It is not a change of the replicated state.
  bool Compact(size_t max_page_count) { return tree_.Compact(max_page_count); }

  void SaveGarbage(pb::NamespaceState& state) const;

 private:
  // Queues the locations of the first children in `entries`, and adds the cost of that to `cost`.
  // Returns the number of those children, which the caller must erase.
  size_t ReleaseChildren(const EntryRange& entries, size_t max_cost, size_t& cost);

  EntryTree tree_;
  mutable DirectoryCache directory_cache_;
  std::vector<GarbageRange> removed_garbage_;
  std::vector<GarbageRange> migrated_garbage_;
  std::vector<GarbageRange> released_garbage_;
  GarbageQueue garbage_queue_;
  CandidateQueue candidate_queue_;
};

}  // namespace ridgeway
