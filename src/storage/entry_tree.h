#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/name_hash.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

namespace ridgeway {

// Identifies the children of one directory in the tree. It has the form of an EntryId, and equals
// the directory's id until a rename copies the directory to another partition.
using DirectoryKey = uint64_t;

// Ordered by (directory, hash, name). An empty name sorts before every entry with that hash.
struct EntryKey {
  DirectoryKey directory = 0;
  NameHash hash = 0;
  std::string_view name;

  auto operator<=>(const EntryKey&) const = default;
};

struct StoredEntry {
  Entry attributes;
  DirectoryKey children_key = 0;  // Directories only.
  bool delegated = false;         // Directories only: the children belong to other partitions.

  bool operator==(const StoredEntry&) const = default;
};

// The arguments are valid during the call. Returning false ends the scan.
using EntryVisitor = absl::FunctionRef<bool(const EntryKey&, const StoredEntry&)>;

// An ordered map of entries, packed in the copy-on-write pages of a B+tree.
//
// A copy takes constant time and is an independent snapshot. Different copies may be used and
// destroyed on different threads; one copy is used by one thread at a time.
class EntryTree {
 public:
  EntryTree();
  EntryTree(const EntryTree& other);
  EntryTree& operator=(const EntryTree& other);
  ~EntryTree();

  uint64_t entry_count() const;

  // The memory of the pages that this copy refers to. Takes constant time.
  uint64_t GetMemoryBytes() const;

  // Overwrites `entry` and returns true if `key` exists. Reuses the capacity of `entry`.
  bool Find(const EntryKey& key, StoredEntry& entry) const;

  // Loads into the CPU cache what Find needs for each of `keys`, overlapping the cache misses.
  void Prefetch(std::span<const EntryKey> keys) const;

  // Inserts or replaces.
  void Put(const EntryKey& key, const StoredEntry& entry);

  // Returns false if `key` does not exist.
  bool Erase(const EntryKey& key);

  // Visits in order the entries of `after.directory` that sort after `after` and whose hash is at
  // most `last_hash`. `visitor` must not modify this copy, but may start another scan of it.
  void Scan(const EntryKey& after, NameHash last_hash, EntryVisitor visitor) const;

  // Like Scan, and erases each entry for which `visitor` returns true.
  void EraseWhile(const EntryKey& after, NameHash last_hash, EntryVisitor visitor);

  // Visits every entry in order.
  void ScanAll(EntryVisitor visitor) const;

 private:
  friend class EntryTreeWriter;
  friend class EntryTreeLoader;
};

// Serializes a copy of a tree as blocks of pages.
class EntryTreeWriter {
 public:
  explicit EntryTreeWriter(const EntryTree& tree);
  ~EntryTreeWriter();

  // Appends about `target_bytes` to `block`. Returns false, and appends nothing, at the end.
  bool AppendBlock(size_t target_bytes, std::string& block);
};

// Rebuilds a tree from the blocks of an EntryTreeWriter, in their order.
class EntryTreeLoader {
 public:
  EntryTreeLoader();
  ~EntryTreeLoader();

  // Fails with corruption on any malformed input.
  Status AddBlock(std::string_view block);

  EntryTree Finish();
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
};

// Visits the entries of `batch` in the order of Add. Fails with corruption on malformed input.
Status VisitEntryBatch(std::string_view batch, EntryVisitor visitor);

}  // namespace ridgeway
