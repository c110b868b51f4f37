#pragma once

#include <optional>
#include <vector>

#include "namespace/directory_cache.h"
#include "protocol/namespace.pb.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// A directory's children in a hash range, and everything below them that is not delegated.
struct EntryRange {
  DirectoryKey directory = 0;
  HashRange range;
};

enum class GarbageKind : uint8_t {
  kRemoved,   // Its directory keys are never used again.
  kMigrated,  // Its directory keys are live on another shard, and could migrate here.
};

// All entries of one shard, whatever their partition: live, staged by an import, or garbage.
class EntryStore {
 public:
  EntryStore() = default;
  EntryStore(const EntryTree& tree, const pb::NamespaceState& state);

  const EntryTree& tree() const { return tree_; }

  const DirectoryCache& directory_cache() const { return directory_cache_; }

  // Caches and returns the result of `lookup` if it is a directory that is not delegated.
  std::optional<DirectoryCache::Directory> CacheDirectory(const EntryLookup& lookup) const;

  bool IsEmpty(const EntryRange& entries) const;

  void Put(const EntryKey& key, const StoredEntry& entry);
  void PutBatch(std::string_view batch);  // The result of an EntryBatchBuilder.
  void Erase(const EntryKey& key);

  // Schedules unreachable entries for Reclaim.
  void AddGarbage(GarbageKind kind, const EntryRange& entries);
  bool HasMigratedGarbage() const { return !migrated_garbage_.empty(); }
  bool HasGarbage() const { return HasMigratedGarbage() || !removed_garbage_.empty(); }

  // Erases up to `max_entry_count` entries of garbage, migrated garbage first.
  void Reclaim(size_t max_entry_count);

  // See EntryTree::Compact. It is not a change of the replicated state.
  bool Compact(size_t max_page_count) { return tree_.Compact(max_page_count); }

  void SaveGarbage(pb::NamespaceState& state) const;

 private:
  EntryTree tree_;
  mutable DirectoryCache directory_cache_;
  std::vector<EntryRange> removed_garbage_;
  std::vector<EntryRange> migrated_garbage_;
};

}  // namespace ridgeway
