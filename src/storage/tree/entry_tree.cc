#include "storage/entry_tree.h"

#include "storage/tree/arena_pool.h"
#include "storage/tree/leaf_builder.h"

namespace ridgeway {
namespace {

using tree::Cursor;
using tree::Leaf;
using tree::LeafBuilder;
using tree::PageTree;
using tree::SlotPosition;

// The record slots of one leaf that a scan visits.
struct SlotRange {
  size_t begin = 0;
  size_t end = 0;
  bool is_last = false;  // The leaf has a key past the end of the scan.
};

SlotRange FindScanRange(const Leaf& leaf, const EntryKey& after, NameHash last_hash) {
  const SlotPosition position = leaf.FindPosition(after);
  const size_t begin = position.slot + position.found;
  size_t end = begin;
  while (end < leaf.slot_count && !leaf.IsBase(end) && leaf.tags()[end] <= last_hash) ++end;
  return {.begin = begin, .end = end, .is_last = end < leaf.slot_count};
}

// Seeks a leaf whose entire contents the caller is about to read.
Cursor SeekAndPrefetch(const PageTree& pages, const EntryKey& key) {
  const Cursor cursor = pages.Seek(key);
  if (cursor.leaf != nullptr) cursor.leaf->PrefetchContents();
  return cursor;
}

// Erases the record slots from `begin` up to `end` of one run, and the base if no record remains.
void EraseSlots(PageTree& pages, Cursor& cursor, size_t begin, size_t end) {
  const Leaf& leaf = *cursor.leaf;
  if (leaf.IsBase(begin - 1) && end == leaf.GetRunEnd(begin)) --begin;
  LeafBuilder builder;
  builder.CopySlots(leaf, 0, begin);
  builder.CopySlots(leaf, end, leaf.slot_count);
  pages.ReplaceLeaf(cursor, builder);
}

}  // namespace

EntryTree::EntryTree() = default;
EntryTree::EntryTree(const EntryTree& other) = default;
EntryTree& EntryTree::operator=(const EntryTree& other) = default;
EntryTree::~EntryTree() = default;

uint64_t EntryTree::entry_count() const { return pages_.entry_count(); }

uint64_t EntryTree::GetMemoryBytes() const { return pages_.memory_bytes(); }

uint64_t EntryTree::GetArenaBytes() const {
  return pages_.heap().GetArenaCount() * tree::kArenaBytes;
}

bool EntryTree::Find(const EntryKey& key, StoredEntry& entry) const {
  const Leaf* leaf = pages_.Seek(key).leaf;
  return leaf != nullptr && leaf->Find(key, leaf->PrefetchRecord(key.hash), entry);
}

void EntryTree::FindMany(std::span<EntryLookup* const> lookups) const {
  if (lookups.size() == 1 || entry_count() == 0) {
    for (EntryLookup* lookup : lookups) lookup->exists = Find(lookup->key, lookup->entry);
    return;
  }
  const PageTree::LeafBatch leaves = pages_.SeekMany(lookups);
  std::array<size_t, kMaxBatchSize> slots;
  for (size_t index = 0; index < lookups.size(); ++index) {
    slots[index] = leaves[index]->PrefetchRecord(lookups[index]->key.hash);
  }
  for (size_t index = 0; index < lookups.size(); ++index) {
    auto& [key, exists, entry] = *lookups[index];
    exists = leaves[index]->Find(key, slots[index], entry) || Find(key, entry);
  }
}

void EntryTree::PrefetchLeaves(std::span<EntryLookup* const> lookups) const {
  if (entry_count() == 0) return;
  const PageTree::LeafBatch leaves = pages_.SeekMany(lookups);
  for (size_t index = 0; index < lookups.size(); ++index) {
    PrefetchBytes(leaves[index], leaves[index]->size_bytes);
  }
}

void EntryTree::Put(const EntryKey& key, const StoredEntry& entry) {
  Cursor cursor = SeekAndPrefetch(pages_, key);
  while (cursor.leaf != nullptr && !cursor.leaf->HasCapacity(key, entry)) {
    pages_.SplitLeaf(cursor);
    cursor = pages_.Seek(key);
  }
  LeafBuilder builder;
  if (const Leaf* leaf = cursor.leaf) {
    const SlotPosition position = leaf->FindPosition(key);
    builder.CopySlots(*leaf, 0, position.slot);
    builder.AddEntry(key, entry);
    builder.CopySlots(*leaf, position.slot + position.found, leaf->slot_count);
  } else {
    builder.AddEntry(key, entry);
  }
  pages_.ReplaceLeaf(cursor, builder);
}

bool EntryTree::Erase(const EntryKey& key) {
  Cursor cursor = SeekAndPrefetch(pages_, key);
  if (cursor.leaf == nullptr) return false;
  const SlotPosition position = cursor.leaf->FindPosition(key);
  if (position.found) EraseSlots(pages_, cursor, position.slot, position.slot + 1);
  return position.found;
}

void EntryTree::Scan(const EntryKey& after, NameHash last_hash, EntryVisitor visitor,
                     EntryFilter filter) const {
  StoredEntry entry;
  for (Cursor cursor = SeekAndPrefetch(pages_, after); cursor.leaf != nullptr;
       cursor.AdvanceLeaf()) {
    cursor.PrefetchNextLeaf(after.directory);
    const SlotRange range = FindScanRange(*cursor.leaf, after, last_hash);
    const size_t end = cursor.leaf->VisitSlots(range.begin, range.end, entry, visitor, filter);
    if (end < range.end || range.is_last) return;
  }
}

void EntryTree::EraseWhile(const EntryKey& after, NameHash last_hash, EntryVisitor visitor) {
  StoredEntry entry;
  Cursor cursor = SeekAndPrefetch(pages_, after);
  while (cursor.leaf != nullptr) {
    cursor.PrefetchNextLeaf(after.directory);
    const SlotRange range = FindScanRange(*cursor.leaf, after, last_hash);
    const size_t end = cursor.leaf->VisitSlots(range.begin, range.end, entry, visitor);
    if (end > range.begin) EraseSlots(pages_, cursor, range.begin, end);
    if (end < range.end || range.is_last) return;
    if (end > range.begin) {
      cursor = pages_.Seek(after);
    } else {
      cursor.AdvanceLeaf();
    }
  }
}

void EntryTree::ScanAll(EntryVisitor visitor) const {
  StoredEntry entry;
  for (Cursor cursor = pages_.SeekFirst(); cursor.leaf != nullptr; cursor.AdvanceLeaf()) {
    cursor.PrefetchNextLeaf();
    const size_t slot_count = cursor.leaf->slot_count;
    if (cursor.leaf->VisitSlots(0, slot_count, entry, visitor) < slot_count) return;
  }
}

}  // namespace ridgeway
