#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "storage/stored_entry.h"

namespace ridgeway::tree {

class LeafBuilder;
struct InnerPage;
struct Leaf;
struct Page;
struct PageHeaps;

// The path from the root to one leaf. Any modification of the tree invalidates it.
struct Cursor {
  // A page splits only after 16 splits of its children, so no tree reaches this height.
  static constexpr size_t kMaxHeight = 16;

  struct Step {
    InnerPage* page;
    size_t slot;
  };

  // Moves to the next leaf and returns true, or sets `leaf` to null and returns false.
  bool AdvanceLeaf();

  // Starts to load the next leaf, if it has the same parent and may hold keys of `last_directory`
  // or an earlier directory.
  void PrefetchNextLeaf(DirectoryKey last_directory = UINT64_MAX) const;

  Leaf* leaf = nullptr;  // Null if the tree is empty.
  size_t height = 0;
  std::array<Step, kMaxHeight> steps;  // Step 0 is in the root.
};

// The structure of a copy-on-write B+tree: reference-counted inner pages above nonempty leaves. It
// finds, replaces, splits and merges leaves; EntryTree decides their contents. Copies share pages.
class PageTree {
 public:
  static constexpr size_t kMaxBatchSize = 32;
  using LeafBatch = std::array<const Leaf*, kMaxBatchSize>;

  PageTree();
  PageTree(const PageTree& other);
  PageTree& operator=(const PageTree& other);
  ~PageTree();

  uint64_t entry_count() const { return entry_count_; }
  uint64_t memory_bytes() const { return memory_bytes_; }
  // Rises with each modification, and so tells whether a Cursor is still valid.
  uint64_t change_count() const { return change_count_; }
  size_t GetArenaCount() const;
  size_t GetMallocBytes() const;

  // See EntryTree.
  bool HasCopy() const;
  std::weak_ptr<const void> WatchHeap() const { return heaps_; }
  uint64_t GetPinnedBytes() const;

  // Returns the path to the only leaf that may contain `key`, without reading that leaf.
  Cursor Seek(const EntryKey& key) const {
    Cursor cursor;
    Seek(key, cursor);
    return cursor;
  }
  void Seek(const EntryKey& key, Cursor& cursor) const;
  // Sets `cursor` as Seek does if the separators prove that `path_hint` leads to `key`, and
  // otherwise returns false.
  bool FollowHint(const EntryKey& key, uint64_t path_hint, Cursor& cursor) const;
  Cursor SeekFirst() const;

  // Descends for all keys one level at a time, so that the cache misses of a level overlap. It
  // ignores names, so a key whose prefix equals a separator may be in an earlier leaf than the
  // result. Sets each `path_hint`. Requires a tree that is not empty.
  LeafBatch SeekMany(std::span<EntryLookup* const> lookups) const;

  // Replaces the slots from `begin` up to `end` of the leaf at `cursor` with those of `builder`, or
  // creates the first leaf. A leaf that shrinks may be removed, or merged with a sibling.
  void ReplaceSlots(Cursor& cursor, size_t begin, size_t end, const LeafBuilder& builder);

  // Requires a leaf of at least two entries.
  void SplitLeaf(Cursor& cursor);

  // Copies `leaf` to the end. Returns false unless its keys sort after every key of the tree.
  bool AppendLeaf(const Leaf& leaf);

  // Copies the sorted `leaf` into a gap between the keys of the tree. Returns false, and changes no
  // entry, if there is no such gap or if no key precedes it in the same leaf.
  bool InsertLeaf(const Leaf& leaf);

  // See EntryTree::Compact.
  bool Compact(size_t max_page_count);

 private:
  Leaf* CreateLeaf(const LeafBuilder& builder);
  Leaf* CopyLeaf(const Leaf& leaf);
  InnerPage* CreateInnerPage();
  void* AllocatePage(size_t size_bytes, size_t height);

  // Removes `page`, which is `height` levels above the leaves, from this copy and its accounting.
  void DetachPage(Page* page, size_t height);
  void ReleaseRoot();

  // Returns the pointer to the page at `depth` of `cursor`.
  Page*& GetLink(const Cursor& cursor, size_t depth);
  InnerPage* UnshareInnerPage(Page*& link, size_t height);
  // Each modification below the root starts with this call.
  void UnsharePath(Cursor& cursor);
  void SpliceLeaf(Page*& link, size_t begin, size_t end, const LeafBuilder& builder);

  // The slots from `middle` on become a new leaf. Requires a record before `middle`.
  void SplitLeafAt(Cursor& cursor, size_t middle);

  // Requires that the tree has no other copy.
  void RelocatePage(Page* page);

  // These require an unshared path.
  void InsertLeafAfter(const Cursor& cursor, const EntryKey& first_key, Leaf* leaf);
  bool MergeLeaves(InnerPage& parent, size_t left_slot);
  bool MergeInnerPages(InnerPage& parent, size_t left_slot, size_t height);
  void Rebalance(const Cursor& cursor);

  std::shared_ptr<PageHeaps> heaps_;
  Page* root_ = nullptr;
  size_t height_ = 0;  // The number of levels of inner pages.
  uint64_t entry_count_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t change_count_ = 1;
};

}  // namespace ridgeway::tree
