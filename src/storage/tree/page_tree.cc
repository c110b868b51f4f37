#include "storage/tree/page_tree.h"

#include <cstring>
#include <mutex>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/priority_mutex.h"
#include "storage/tree/arena_pool.h"
#include "storage/tree/inner_page.h"
#include "storage/tree/leaf_builder.h"

namespace ridgeway::tree {
namespace {

constexpr size_t kFanout = InnerPage::kFanout;

size_t GetAllocatedBytes(size_t size_bytes) {
  return PageHeap::GetBlockBytes(size_bytes + kRecordPaddingBytes);
}

// A page is merged below a third of its capacity, into a page of at most three quarters, so that
// alternating inserts and erases do not split and merge it each time.
bool IsUnderfull(const Page& page, size_t height) {
  if (height > 0) return page.slot_count < kFanout / 3;
  return page.slot_count < kMaxLeafSlotCount / 3 && page.size_bytes < kLeafSplitBytes / 3;
}

// Avoids the prefixes of both keys where it can, so that a lookup rarely meets a separator equal to
// its own key prefix.
KeyPrefix ChooseSeparator(const EntryKey& left, const EntryKey& right) {
  if (left.directory == right.directory) {
    return MakeKeyPrefix(left.directory, right.hash - (right.hash - left.hash) / 2);
  }
  return MakeKeyPrefix(right.directory - 1, kMaxNameHash);
}

}  // namespace

// Inner pages have their own arenas, so that a descent needs few TLB and page-table entries.
struct PageHeaps {
  PageHeap& GetHeap(size_t height) { return height == 0 ? leaves : inner_pages; }

  PriorityMutex mutex;
  PageHeap leaves;
  PageHeap inner_pages;
};

namespace {

// If the result is false, no other thread can use `heaps` or one of their pages.
bool HasOtherCopy(const std::shared_ptr<PageHeaps>& heaps) {
  if (heaps.use_count() > 1) return true;
    // use_count is a relaxed load. The fence pairs with the decrement by the last other copy.
#ifdef __SANITIZE_THREAD__
  // ThreadSanitizer does not model fences. A decrement of the same count has the same effect.
  std::shared_ptr(heaps).reset();
#else
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
  return false;
}

// An atomic instruction waits for the cache misses of all earlier stores, so it is worth avoiding.
std::unique_lock<PriorityMutex> LockHeaps(const std::shared_ptr<PageHeaps>& heaps) {
  return HasOtherCopy(heaps) ? std::unique_lock(heaps->mutex) : std::unique_lock<PriorityMutex>();
}

void ReleasePage(const std::shared_ptr<PageHeaps>& heaps, Page* page, size_t height) {
  if (page->IsShared() && page->reference_count.fetch_sub(1, std::memory_order_acq_rel) > 1) return;
  if (height > 0) {
    const std::span children(static_cast<InnerPage*>(page)->children.data(), page->slot_count);
    for (const Page* child : children) PrefetchLine(child);
    for (Page* child : children) ReleasePage(heaps, child, height - 1);
  }
  const auto lock = LockHeaps(heaps);
  heaps->GetHeap(height).Free(page);
}

}  // namespace

PageTree::PageTree() : heaps_(std::make_shared<PageHeaps>()) {}

PageTree::PageTree(const PageTree& other) { *this = other; }

PageTree& PageTree::operator=(const PageTree& other) {
  if (this == &other) return *this;
  if (other.root_ != nullptr) other.root_->AddReference();
  ReleaseRoot();
  heaps_ = other.heaps_;
  root_ = other.root_;
  height_ = other.height_;
  entry_count_ = other.entry_count_;
  memory_bytes_ = other.memory_bytes_;
  ++change_count_;
  return *this;
}

PageTree::~PageTree() { ReleaseRoot(); }

// The last reference to the root of a large tree may take tens of milliseconds to release.
void PageTree::ReleaseRoot() {
  if (root_ == nullptr) return;
  if (height_ < 2 || root_->IsShared()) return ReleasePage(heaps_, root_, height_);
  RunOnArenaThread(
      [heaps = heaps_, root = root_, height = height_] { ReleasePage(heaps, root, height); });
}

size_t PageTree::GetArenaCount() const {
  const auto lock = LockHeaps(heaps_);
  return heaps_->leaves.GetArenaCount() + heaps_->inner_pages.GetArenaCount();
}

size_t PageTree::GetMallocBytes() const {
  const auto lock = LockHeaps(heaps_);
  return heaps_->leaves.GetMallocBytes() + heaps_->inner_pages.GetMallocBytes();
}

bool PageTree::HasCopy() const { return HasOtherCopy(heaps_); }

uint64_t PageTree::GetPinnedBytes() const {
  const auto lock = LockHeaps(heaps_);
  return heaps_->leaves.GetAllocatedBytes() + heaps_->inner_pages.GetAllocatedBytes() -
         memory_bytes_;
}

void PageTree::ReplaceSlots(Cursor& cursor, size_t begin, size_t end, const LeafBuilder& builder) {
  if (root_ == nullptr) {
    root_ = CreateLeaf(builder);
    return;
  }
  UnsharePath(cursor);
  Page*& link = GetLink(cursor, height_);
  if (builder.slot_count() == 0 && end - begin == link->slot_count) {
    DetachPage(std::exchange(link, nullptr), 0);
  } else {
    SpliceLeaf(link, begin, end, builder);
  }
  if (builder.slot_count() < end - begin) Rebalance(cursor);
}

void PageTree::SplitLeaf(Cursor& cursor) {
  SplitLeafAt(cursor, std::max(cursor.leaf->slot_count / 2, 2));
}

void PageTree::SplitLeafAt(Cursor& cursor, size_t middle) {
  UnsharePath(cursor);
  if (cursor.leaf->IsBase(middle - 1)) --middle;
  LeafBuilder builder;
  builder.AddEntries(*cursor.leaf, middle);
  Leaf* right = CreateLeaf(builder);
  builder.Clear();
  Page*& link = GetLink(cursor, height_);
  SpliceLeaf(link, middle, link->slot_count, builder);
  cursor.leaf = static_cast<Leaf*>(link);
  NameBuffer buffer;
  InsertLeafAfter(cursor, right->DecodeFirstKey(buffer), right);
}

bool PageTree::AppendLeaf(const Leaf& leaf) {
  NameBuffer first_name;
  NameBuffer last_name;
  const EntryKey first_key = leaf.DecodeFirstKey(first_name);
  Cursor cursor = Seek(first_key);
  if (cursor.leaf != nullptr) {
    if (first_key <= cursor.leaf->DecodeLastKey(last_name)) return false;
    if (Cursor successor = cursor; successor.AdvanceLeaf()) return false;
  }
  if (root_ == nullptr) {
    root_ = CopyLeaf(leaf);
  } else {
    UnsharePath(cursor);
    InsertLeafAfter(cursor, first_key, CopyLeaf(leaf));
  }
  return true;
}

bool PageTree::InsertLeaf(const Leaf& leaf) {
  if (root_ == nullptr) return false;
  NameBuffer first_name;
  NameBuffer last_name;
  const EntryKey first_key = leaf.DecodeFirstKey(first_name);
  const EntryKey last_key = leaf.DecodeLastKey(last_name);
  // After a split the gap is at an end of a leaf, so there are at most two iterations.
  while (true) {
    Cursor cursor = Seek(last_key);
    const auto [slot, found] = cursor.leaf->FindPosition(last_key);
    if (found || slot < 2 || cursor.leaf->FindPosition(first_key).slot != slot) return false;
    if (slot == cursor.leaf->slot_count) {
      UnsharePath(cursor);
      InsertLeafAfter(cursor, first_key, CopyLeaf(leaf));
      return true;
    }
    SplitLeafAt(cursor, slot);
  }
}

bool PageTree::Compact(size_t max_page_count) {
  // Another copy could refer to any page, and its thread could free one that is read here.
  if (HasOtherCopy(heaps_)) return false;
  for (size_t count = 0; count < max_page_count; ++count) {
    void* page = heaps_->leaves.FindPageToEvacuate();
    if (page == nullptr) page = heaps_->inner_pages.FindPageToEvacuate();
    if (page == nullptr) return false;
    RelocatePage(static_cast<Page*>(page));
  }
  return true;
}

// A page has no pointer to its parent, but it is on the path to its first key.
void PageTree::RelocatePage(Page* page) {
  PrefetchBytes(page, page->size_bytes);
  const Page* first_leaf = page;
  size_t depth = height_;
  for (; first_leaf->is_inner; --depth) {
    first_leaf = static_cast<const InnerPage*>(first_leaf)->children[0];
  }
  NameBuffer buffer;
  Page*& link = GetLink(Seek(static_cast<const Leaf*>(first_leaf)->DecodeFirstKey(buffer)), depth);
  RIDGEWAY_CHECK(link == page && !page->IsShared());
  ++change_count_;
  PageHeap& heap = heaps_->GetHeap(height_ - depth);
  void* copy = heap.Allocate(page->size_bytes + kRecordPaddingBytes);
  link = static_cast<Page*>(std::memcpy(copy, page, page->size_bytes));
  heap.Recycle(page);
}

Leaf* PageTree::CreateLeaf(const LeafBuilder& builder) {
  auto* leaf = new (AllocatePage(builder.GetSizeBytes(), 0)) Leaf;
  builder.WriteLeaf(*leaf);
  entry_count_ += leaf->CountEntries();
  return leaf;
}

Leaf* PageTree::CopyLeaf(const Leaf& leaf) {
  void* copy = AllocatePage(leaf.size_bytes, 0);
  entry_count_ += leaf.CountEntries();
  RIDGEWAY_CHECK(!leaf.IsShared());
  return static_cast<Leaf*>(std::memcpy(copy, &leaf, leaf.size_bytes));
}

InnerPage* PageTree::CreateInnerPage() {
  return new (AllocatePage(sizeof(InnerPage), 1)) InnerPage;
}

void* PageTree::AllocatePage(size_t size_bytes, size_t height) {
  ++change_count_;
  memory_bytes_ += GetAllocatedBytes(size_bytes);
  const auto lock = LockHeaps(heaps_);
  return heaps_->GetHeap(height).Allocate(size_bytes + kRecordPaddingBytes);
}

void PageTree::DetachPage(Page* page, size_t height) {
  memory_bytes_ -= GetAllocatedBytes(page->size_bytes);
  if (height == 0) entry_count_ -= static_cast<Leaf*>(page)->CountEntries();
  ReleasePage(heaps_, page, height);
}

Page*& PageTree::GetLink(const Cursor& cursor, size_t depth) {
  if (depth == 0) return root_;
  return cursor.steps[depth - 1].page->children[cursor.steps[depth - 1].slot];
}

InnerPage* PageTree::UnshareInnerPage(Page*& link, size_t height) {
  if (link->IsShared()) {
    InnerPage* copy = CreateInnerPage();
    copy->AppendSlots(*static_cast<InnerPage*>(link), 0);
    const std::span children(copy->children.data(), copy->slot_count);
    for (const Page* child : children) PrefetchLine(child);
    for (Page* child : children) child->AddReference();
    DetachPage(std::exchange(link, copy), height);
  }
  return static_cast<InnerPage*>(link);
}

void PageTree::UnsharePath(Cursor& cursor) {
  ++change_count_;
  if (!HasOtherCopy(heaps_)) return;
  for (size_t depth = 0; depth < height_; ++depth) {
    cursor.steps[depth].page = UnshareInnerPage(GetLink(cursor, depth), height_ - depth);
  }
}

void PageTree::SpliceLeaf(Page*& link, size_t begin, size_t end, const LeafBuilder& builder) {
  auto& source = static_cast<Leaf&>(*link);
  const bool is_shared = source.IsShared();
  const size_t size_bytes = builder.GetSplicedBytes(source, begin, end);
  const size_t source_block_bytes = GetAllocatedBytes(source.size_bytes);
  const size_t source_entry_count = source.CountEntries();
  const bool keeps_block = !is_shared && GetAllocatedBytes(size_bytes) == source_block_bytes;
  Leaf* leaf = keeps_block ? &source : new (AllocatePage(size_bytes, 0)) Leaf;
  builder.SpliceLeaf(source, begin, end, *leaf);
  link = leaf;
  entry_count_ += leaf->CountEntries();
  if (is_shared) return DetachPage(&source, 0);
  entry_count_ -= source_entry_count;
  if (keeps_block) return;
  memory_bytes_ -= source_block_bytes;
  const auto lock = LockHeaps(heaps_);
  heaps_->leaves.Recycle(&source);
}

void PageTree::InsertLeafAfter(const Cursor& cursor, const EntryKey& first_key, Leaf* leaf) {
  NameBuffer buffer;
  KeyPrefix separator = ChooseSeparator(cursor.leaf->DecodeLastKey(buffer), first_key);
  Page* child = leaf;
  for (size_t depth = height_; depth > 0; --depth) {
    const auto [page, slot] = cursor.steps[depth - 1];
    if (page->slot_count < kFanout) {
      page->InsertSlot(slot + 1, separator, child);
      return;
    }
    InnerPage* right = CreateInnerPage();
    right->AppendSlots(*page, kFanout / 2);
    page->Truncate(kFanout / 2);
    (slot < kFanout / 2 ? page : right)->InsertSlot(slot % (kFanout / 2) + 1, separator, child);
    separator = right->GetSeparator(0);
    child = right;
  }
  RIDGEWAY_CHECK(height_ < Cursor::kMaxHeight);
  InnerPage* root = CreateInnerPage();
  root->InsertSlot(0, 0, root_);
  root->InsertSlot(1, separator, child);
  root_ = root;
  ++height_;
}

bool PageTree::MergeLeaves(InnerPage& parent, size_t left_slot) {
  auto* left = static_cast<Leaf*>(parent.children[left_slot]);
  auto* right = static_cast<Leaf*>(parent.children[left_slot + 1]);
  if (size_t{left->slot_count} + right->slot_count > kMaxLeafSlotCount * 3 / 4 ||
      size_t{left->size_bytes} + right->size_bytes > kLeafSplitBytes * 3 / 4) {
    return false;
  }
  LeafBuilder builder;
  builder.CopySlots(*left, 0, left->slot_count);
  builder.AddEntries(*right, 0);
  DetachPage(right, 0);
  SpliceLeaf(parent.children[left_slot], 0, left->slot_count, builder);
  parent.RemoveSlot(left_slot + 1);
  return true;
}

bool PageTree::MergeInnerPages(InnerPage& parent, size_t left_slot, size_t height) {
  Page*& left_link = parent.children[left_slot];
  Page*& right_link = parent.children[left_slot + 1];
  if (size_t{left_link->slot_count} + right_link->slot_count > kFanout * 3 / 4) return false;
  InnerPage* left = UnshareInnerPage(left_link, height);
  InnerPage* right = UnshareInnerPage(right_link, height);
  right->SetSlot(0, parent.GetSeparator(left_slot + 1), right->children[0]);
  left->AppendSlots(*right, 0);
  right->Truncate(0);
  DetachPage(right, height);
  parent.RemoveSlot(left_slot + 1);
  return true;
}

// The link to an empty page is null; its slot is removed on the way up.
void PageTree::Rebalance(const Cursor& cursor) {
  for (size_t depth = height_; depth > 0; --depth) {
    InnerPage& parent = *cursor.steps[depth - 1].page;
    const size_t slot = cursor.steps[depth - 1].slot;
    const size_t height = height_ - depth;
    const auto merge = [&](size_t left_slot) {
      return height == 0 ? MergeLeaves(parent, left_slot)
                         : MergeInnerPages(parent, left_slot, height);
    };
    if (parent.children[slot] == nullptr) {
      parent.RemoveSlot(slot);
      if (parent.slot_count == 0) {
        DetachPage(std::exchange(GetLink(cursor, depth - 1), nullptr), height + 1);
      }
    } else if (!IsUnderfull(*parent.children[slot], height) ||
               !((slot > 0 && merge(slot - 1)) || (slot + 1 < parent.slot_count && merge(slot)))) {
      break;
    }
  }
  if (root_ == nullptr) height_ = 0;
  for (; height_ > 0 && root_->slot_count == 1; --height_) {
    Page* child = static_cast<InnerPage*>(root_)->children[0];
    child->AddReference();
    DetachPage(std::exchange(root_, child), height_);
  }
}

}  // namespace ridgeway::tree
