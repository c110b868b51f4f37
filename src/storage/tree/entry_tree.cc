#include "storage/entry_tree.h"

#include "storage/tree/arena_pool.h"
#include "storage/tree/leaf_block.h"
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
  pages.ReplaceSlots(cursor, begin, end, LeafBuilder());
}

}  // namespace

EntryTree::EntryTree() = default;
EntryTree::EntryTree(const EntryTree& other) = default;
EntryTree& EntryTree::operator=(const EntryTree& other) = default;
EntryTree::~EntryTree() = default;

uint64_t EntryTree::entry_count() const { return pages_.entry_count(); }

uint64_t EntryTree::GetMemoryBytes() const { return pages_.memory_bytes(); }

uint64_t EntryTree::GetArenaBytes() const { return pages_.GetArenaCount() * tree::kArenaBytes; }

bool EntryTree::Find(const EntryKey& key, StoredEntry& entry) const {
  const Leaf* leaf = pages_.Seek(key).leaf;
  return leaf != nullptr && leaf->Find(key, leaf->PrefetchRecord(key.hash), entry);
}

void EntryTree::SeekPosition(const EntryKey& key, EntryPosition& position,
                             uint64_t path_hint) const {
  // The descent that has left a hint has loaded its pages too.
  const bool is_loaded = pages_.FollowHint(key, path_hint, position.cursor_);
  if (!is_loaded) pages_.Seek(key, position.cursor_);
  position.change_count_ = pages_.change_count();
  position.is_found_ = false;
  const Leaf* leaf = position.cursor_.leaf;
  if (leaf == nullptr) return;
  if (!is_loaded) leaf->PrefetchContents();
  const auto [slot, found] = leaf->FindPosition(key);
  position.slot_ = slot;
  position.is_found_ = found;
}

EntryPosition& EntryTree::GetCurrentPosition(const EntryKey& key, EntryPosition* known,
                                             EntryPosition& buffer) const {
  if (known != nullptr && known->change_count_ == pages_.change_count()) return *known;
  SeekPosition(key, buffer);
  return buffer;
}

void EntryTree::FindForWrite(EntryLookup& lookup, EntryPosition& position) const {
  SeekPosition(lookup.key, position, lookup.path_hint);
  lookup.exists = position.is_found_;
  if (lookup.exists) position.cursor_.leaf->DecodeEntry(position.slot_, lookup.entry);
}

void EntryTree::FindMany(std::span<EntryLookup* const> lookups) const {
  if (lookups.size() == 1 || entry_count() == 0) {
    for (EntryLookup* lookup : lookups) lookup->exists = Find(lookup->key, lookup->entry);
    return;
  }
  const PageTree::LeafBatch leaves = pages_.SeekMany(lookups);
  std::array<uint64_t, kMaxBatchSize> slot_masks;
  for (size_t index = 0; index < lookups.size(); ++index) {
    slot_masks[index] = leaves[index]->PrefetchRecord(lookups[index]->key.hash);
  }
  for (size_t index = 0; index < lookups.size(); ++index) {
    auto& [key, exists, entry, path_hint] = *lookups[index];
    exists = leaves[index]->Find(key, slot_masks[index], entry) || Find(key, entry);
  }
}

EntryTree::LeafExtents EntryTree::PrefetchLeaves(std::span<EntryLookup* const> lookups) const {
  LeafExtents extents;
  if (entry_count() == 0 || lookups.empty()) return extents;
  const PageTree::LeafBatch leaves = pages_.SeekMany(lookups);
  leaves[0]->PrefetchContents();  // Nothing else hides the wait for the size of the first leaf.
  for (size_t index = 0; index < lookups.size(); ++index) {
    extents[index] = {reinterpret_cast<const char*>(leaves[index]), leaves[index]->size_bytes};
  }
  return extents;
}

void EntryTree::Put(const EntryKey& key, const StoredEntry& entry, EntryPosition* position) {
  may_have_shared_files_ |=
      !entry.attributes.attribute_block.empty() && entry.attributes.is_shared();
  EntryPosition buffer;
  EntryPosition& current = GetCurrentPosition(key, position, buffer);
  Cursor& cursor = current.cursor_;
  while (cursor.leaf != nullptr && !cursor.leaf->HasCapacity(key, entry)) {
    pages_.SplitLeaf(cursor);
    SeekPosition(key, current);
  }
  LeafBuilder builder;
  if (cursor.leaf == nullptr) {
    builder.AddEntry(key, entry);
    return pages_.ReplaceSlots(cursor, 0, 0, builder);
  }
  const size_t slot = current.slot_;
  const bool found = current.is_found_;
  const tree::RunBase base = cursor.leaf->GetBase(slot - (slot > 0));
  if (base.directory == key.directory && NeedsHigherVersionOffset(base, entry.attributes)) {
    const size_t begin = cursor.leaf->GetBaseSlot(slot - 1);
    const size_t end = cursor.leaf->GetRunEnd(begin);
    builder.CopySlots(*cursor.leaf, begin, slot);
    builder.AddEntry(key, entry);
    builder.AddEntries(*cursor.leaf, slot + found, end);
    return pages_.ReplaceSlots(cursor, begin, end, builder);
  }
  base.directory == key.directory ? builder.AddRecord(base, key, entry)
                                  : builder.AddEntry(key, entry);
  pages_.ReplaceSlots(cursor, slot, slot + found, builder);
}

Status EntryTree::PutBatch(std::string_view batch, DirectoryVisitor visitor) {
  StoredEntry buffer;
  return tree::VisitLeaves(batch, [&](const Leaf& leaf) {
    leaf.VisitDirectories(0, leaf.slot_count, visitor);
    may_have_shared_files_ = may_have_shared_files_ || tree::HasSharedFile(leaf);
    if (leaf.IsHalfFull() && tree::IsSorted(leaf) && pages_.InsertLeaf(leaf)) return true;
    leaf.VisitSlots(0, leaf.slot_count, buffer, [&](const EntryKey& key, const StoredEntry& entry) {
      Put(key, entry);
      return true;
    });
    return true;
  });
}

std::optional<EntryType> EntryTree::Erase(const EntryKey& key, EntryPosition* position) {
  EntryPosition buffer;
  EntryPosition& current = GetCurrentPosition(key, position, buffer);
  if (!current.is_found_) return std::nullopt;
  const size_t slot = current.slot_;
  const EntryType type = tree::DecodeRecordType(current.cursor_.leaf->GetSlotData(slot));
  EraseSlots(pages_, current.cursor_, slot, slot + 1);
  return type;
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

EntryTree::EraseResult EntryTree::EraseRange(DirectoryKey directory, HashRange range,
                                             size_t max_count, DirectoryVisitor visitor) {
  const EntryKey after{directory, range.first};
  EraseResult result;
  Cursor cursor = SeekAndPrefetch(pages_, after);
  while (cursor.leaf != nullptr) {
    cursor.PrefetchNextLeaf(directory);
    const SlotRange slots = FindScanRange(*cursor.leaf, after, range.last);
    const size_t count = std::min(slots.end - slots.begin, max_count - result.erased_count);
    const size_t end = slots.begin + count;
    cursor.leaf->VisitDirectories(slots.begin, end, visitor);
    if (count > 0) EraseSlots(pages_, cursor, slots.begin, end);
    result = {result.erased_count + count, end == slots.end};
    if (!result.is_finished || slots.is_last) break;
    if (count > 0) {
      cursor = pages_.Seek(after);
    } else {
      cursor.AdvanceLeaf();
    }
  }
  return result;
}

void EntryTree::ScanAll(EntryVisitor visitor, const EntryKey& first, EntryFilter filter) const {
  StoredEntry entry;
  Cursor cursor = pages_.Seek(first);
  if (cursor.leaf == nullptr) return;
  for (size_t begin = cursor.leaf->FindPosition(first).slot; cursor.leaf != nullptr;
       cursor.AdvanceLeaf(), begin = 0) {
    cursor.PrefetchNextLeaf();
    const size_t slot_count = cursor.leaf->slot_count;
    if (cursor.leaf->VisitSlots(begin, slot_count, entry, visitor, filter) < slot_count) return;
  }
}

}  // namespace ridgeway
