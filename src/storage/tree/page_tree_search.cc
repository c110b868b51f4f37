// The members of PageTree and Cursor that do not modify the tree.

#include <bit>

#include "base/check.h"
#include "storage/tree/inner_page.h"
#include "storage/tree/leaf.h"
#include "storage/tree/page_tree.h"

namespace ridgeway::tree {
namespace {

// The levels above these hold a few dozen pages, which the keys of a batch share.
constexpr size_t kColdLevelCount = 3;

// A path hint has the slot in the parent of the leaf in its lowest bits. A tree that it could not
// describe would not fit into memory.
constexpr unsigned kHintSlotBitCount = std::countr_zero(InnerPage::kFanout);
constexpr size_t kMaxHintHeight = 64 / kHintSlotBitCount;

// `height` is the number of levels between `page` and the leaves.
void PrefetchPage(const Page* page, size_t height) {
  if (height == 0) {
    static_cast<const Leaf*>(page)->PrefetchIndex();
  } else {
    PrefetchBytes(page, sizeof(InnerPage));
  }
}

bool IsBeforeSubtree(const EntryKey& key, const Page* page, size_t height) {
  for (; height > 0; --height) page = static_cast<const InnerPage*>(page)->children[0];
  NameBuffer buffer;
  return key < static_cast<const Leaf*>(page)->DecodeFirstKey(buffer);
}

// Fills `cursor` from `depth` down with the path to the first leaf below `page`.
void DescendToFirstLeaf(Page* page, size_t depth, Cursor& cursor) {
  for (; depth < cursor.height; ++depth) {
    cursor.steps[depth] = {static_cast<InnerPage*>(page), 0};
    page = cursor.steps[depth].page->children[0];
  }
  cursor.leaf = static_cast<Leaf*>(page);
}

}  // namespace

bool Cursor::AdvanceLeaf() {
  for (size_t depth = height; depth > 0; --depth) {
    Step& step = steps[depth - 1];
    if (++step.slot < step.page->slot_count) {
      DescendToFirstLeaf(step.page->children[step.slot], depth, *this);
      return true;
    }
  }
  leaf = nullptr;
  return false;
}

void Cursor::PrefetchNextLeaf(DirectoryKey last_directory) const {
  if (height == 0) return;
  const auto [parent, slot] = steps[height - 1];
  if (slot + 1 < parent->slot_count && parent->directories[slot + 1] <= last_directory) {
    static_cast<const Leaf*>(parent->children[slot + 1])->PrefetchContents();
  }
}

void PageTree::Seek(const EntryKey& key, Cursor& cursor) const {
  const KeyPrefix prefix = GetKeyPrefix(key);
  cursor.height = height_;
  Page* page = root_;
  for (size_t depth = 0; depth < height_; ++depth) {
    auto* inner = static_cast<InnerPage*>(page);
    const size_t child_height = height_ - depth - 1;
    size_t slot = inner->FindSlot(prefix);
    // A separator that equals the prefix is ambiguous: the first key to its right decides.
    while (inner->GetSeparator(slot) == prefix && slot > 0 &&
           IsBeforeSubtree(key, inner->children[slot], child_height)) {
      --slot;
    }
    cursor.steps[depth] = {inner, slot};
    page = inner->children[slot];
    PrefetchPage(page, child_height);
  }
  cursor.leaf = static_cast<Leaf*>(page);
}

bool PageTree::FollowHint(const EntryKey& key, uint64_t path_hint, Cursor& cursor) const {
  if (height_ > kMaxHintHeight) return false;
  const KeyPrefix prefix = GetKeyPrefix(key);
  Page* page = root_;
  for (size_t depth = 0; depth < height_; ++depth) {
    auto* inner = static_cast<InnerPage*>(page);
    const size_t slot =
        (path_hint >> (height_ - depth - 1) * kHintSlotBitCount) % InnerPage::kFanout;
    if (!inner->IsOnlySlotOf(slot, prefix)) return false;
    cursor.steps[depth] = {inner, slot};
    page = inner->children[slot];
  }
  cursor.height = height_;
  cursor.leaf = static_cast<Leaf*>(page);
  return true;
}

Cursor PageTree::SeekFirst() const {
  Cursor cursor;
  cursor.height = height_;
  DescendToFirstLeaf(root_, 0, cursor);
  return cursor;
}

PageTree::LeafBatch PageTree::SeekMany(std::span<EntryLookup* const> lookups) const {
  RIDGEWAY_CHECK(lookups.size() <= kMaxBatchSize);
  std::array<const Page*, kMaxBatchSize> pages;
  pages.fill(root_);
  for (size_t height = height_; height > 0; --height) {
    for (size_t index = 0; index < lookups.size(); ++index) {
      const auto* inner = static_cast<const InnerPage*>(pages[index]);
      EntryLookup& lookup = *lookups[index];
      const size_t slot = inner->FindSlot(GetKeyPrefix(lookup.key));
      lookup.path_hint = lookup.path_hint << kHintSlotBitCount | slot;
      pages[index] = inner->children[slot];
    }
    // A prefetch that misses the TLB cannot retire, so only a tight loop overlaps all page walks.
    const std::span children(pages.data(), lookups.size());
    for (const Page* child : children) PrefetchLine(child);
    if (height > kColdLevelCount) continue;
    for (const Page* child : children) PrefetchPage(child, height - 1);
  }
  LeafBatch leaves;
  for (size_t index = 0; index < lookups.size(); ++index) {
    leaves[index] = static_cast<const Leaf*>(pages[index]);
  }
  return leaves;
}

}  // namespace ridgeway::tree
