#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "ridgeway/status.h"
#include "storage/stored_entry.h"
#include "storage/tree/page_tree.h"

namespace ridgeway {

// Where a key is, or would be inserted. It saves a write of that key in the same tree its search.
class EntryPosition {
 private:
  friend class EntryTree;

  tree::Cursor cursor_;
  size_t slot_ = 0;
  bool is_found_ = false;
  uint64_t change_count_ = 0;  // Of the tree at the search. No tree has a count of 0.
};

// An ordered map of entries, packed in the copy-on-write pages of a B+tree. The page format is
// described in tree/leaf.h.
//
// A copy takes constant time and is an independent snapshot. Different copies may be used and
// destroyed on different threads; one copy is used by one thread at a time.
class EntryTree {
 public:
  // Enough keys to cover the memory latency, and few enough that their pages stay in the L1 cache.
  static constexpr size_t kMaxBatchSize = tree::PageTree::kMaxBatchSize;

  EntryTree();
  EntryTree(const EntryTree& other);
  EntryTree& operator=(const EntryTree& other);
  ~EntryTree();

  uint64_t entry_count() const;

  // False only if no entry is a shared file. No erase clears it, so replicas with equal entries may
  // report different values.
  bool may_have_shared_files() const { return may_have_shared_files_; }

  // The memory of the pages that this copy refers to. Takes constant time. It depends on the
  // history of the tree, so replicas with equal entries may report different values.
  uint64_t GetMemoryBytes() const;

  // The memory that this tree and its copies hold, free space included; and its part in arenas.
  uint64_t GetHeapBytes() const { return GetArenaBytes() + pages_.GetMallocBytes(); }
  uint64_t GetArenaBytes() const;

  // While another copy exists, each write duplicates its page, so even erases take memory.
  bool HasCopy() const { return pages_.HasCopy(); }

  // The result expires once this tree and all its copies have freed their pages.
  std::weak_ptr<const void> WatchHeap() const { return pages_.WatchHeap(); }

  // The memory of the pages that only other copies refer to.
  uint64_t GetPinnedBytes() const { return pages_.GetPinnedBytes(); }

  // Overwrites `entry` and returns true if `key` exists. Reuses the capacity of `entry`.
  bool Find(const EntryKey& key, StoredEntry& entry) const;

  // Runs Find for `lookup`, and sets `position` for a Put or an Erase of its key. It is fastest
  // after PrefetchLeaves of the same lookup.
  void FindForWrite(EntryLookup& lookup, EntryPosition& position) const;

  // Runs Find for each of up to kMaxBatchSize `lookups`, and overlaps their cache misses.
  void FindMany(std::span<EntryLookup* const> lookups) const;

  // Loads into the CPU cache the inner pages and the leaf indexes for the keys of up to
  // kMaxBatchSize `lookups`. Returns the memory of each leaf, which is only for PrefetchBytes.
  using LeafExtents = std::array<std::string_view, kMaxBatchSize>;
  LeafExtents PrefetchLeaves(std::span<EntryLookup* const> lookups) const;

  // Inserts or replaces. Requires at most kMaxNameBytes and kMaxLocationCount. `position` is null,
  // or is from FindForWrite of `key`. It is ignored if the tree has changed since.
  void Put(const EntryKey& key, const StoredEntry& entry, EntryPosition* position = nullptr);

  // Puts the entries of the result of an EntryBatchBuilder, and passes the directories among them
  // to `visitor`. Fails as VisitEntryBatch does.
  Status PutBatch(std::string_view batch, DirectoryVisitor visitor);

  // Returns the type of the erased entry, or nothing if `key` does not exist. See Put for
  // `position`.
  std::optional<EntryType> Erase(const EntryKey& key, EntryPosition* position = nullptr);

  // Visits in order the entries of `after.directory` that sort after `after` and whose hash is at
  // most `last_hash`. `visitor` must not modify this copy, but may start another scan of it.
  void Scan(const EntryKey& after, NameHash last_hash, EntryVisitor visitor,
            EntryFilter filter = AcceptAnyEntry) const;

  struct EraseResult {
    size_t erased_count = 0;
    bool is_finished = true;  // No entry of the range remains.
  };

  // Erases the first `max_count` entries of `directory` in `range`, and passes the directories
  // among them to `visitor`, in order. Decodes no file.
  EraseResult EraseRange(DirectoryKey directory, HashRange range, size_t max_count,
                         DirectoryVisitor visitor);

  // Visits in order the entries of all directories, from `first` on.
  void ScanAll(EntryVisitor visitor, const EntryKey& first = {},
               EntryFilter filter = AcceptAnyEntry) const;

  // Moves up to `max_page_count` pages, at 1 to 3 us each, so that the space that erases and
  // released copies left free returns to the kernel. Changes no entry. Returns true if it should
  // be called again soon; false if the tree is compact, or has another copy and cannot be
  // compacted.
  bool Compact(size_t max_page_count) { return pages_.Compact(max_page_count); }

 private:
  friend class EntryTreeWriter;
  friend class EntryTreeLoader;

  void SeekPosition(const EntryKey& key, EntryPosition& position, uint64_t path_hint = 0) const;

  // Returns `known` if it is current, and otherwise `buffer` with the position of `key`.
  EntryPosition& GetCurrentPosition(const EntryKey& key, EntryPosition* known,
                                    EntryPosition& buffer) const;

  tree::PageTree pages_;
  bool may_have_shared_files_ = false;
};

// Serializes a copy of a tree as blocks of pages.
class EntryTreeWriter {
 public:
  explicit EntryTreeWriter(const EntryTree& tree);
  ~EntryTreeWriter();

  // Appends about `target_bytes` to `block`. Returns false, and appends nothing, at the end.
  bool AppendBlock(size_t target_bytes, std::string& block);

 private:
  tree::PageTree pages_;
  tree::Cursor cursor_;
};

// Rebuilds a tree from the blocks of an EntryTreeWriter, in their order.
class EntryTreeLoader {
 public:
  EntryTreeLoader();
  ~EntryTreeLoader();

  // Fails with version_mismatch on a page of another format version, and with corruption on any
  // other malformed input.
  Status AddBlock(std::string_view block);

  EntryTree Finish();

 private:
  EntryTree tree_;
};

// Packs entries in the page encoding, for migration and for directories that a rename carries.
// Entries may come in any order; runs of ascending keys pack best.
class EntryBatchBuilder {
 public:
  EntryBatchBuilder();
  ~EntryBatchBuilder();

  void Add(const EntryKey& key, const StoredEntry& entry);

  // An estimate of the size of Finish's result.
  size_t GetSizeBytes() const;

  // Returns the batch and resets the builder. A batch without entries is empty.
  std::string Finish();

 private:
  void FlushLeaf();

  std::unique_ptr<tree::LeafBuilder> leaf_;  // The entries that are not yet in `batch_`.
  std::string batch_;
};

// Visits the entries of `batch` in the order of Add. Fails as EntryTreeLoader::AddBlock does, but
// accepts keys in any order.
Status VisitEntryBatch(std::string_view batch, EntryVisitor visitor);

}  // namespace ridgeway
