#include "storage/tree/page_tree.h"

#include <cstring>
#include <new>
#include <utility>

#include "base/check.h"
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

PageTree::PageTree() : heap_(std::make_shared<PageHeap>()) {}

PageTree::PageTree(const PageTree& other) { *this = other; }

PageTree& PageTree::operator=(const PageTree& other) {
  if (this == &other) return *this;
  if (other.root_ != nullptr) other.root_->AddReference();
  if (root_ != nullptr) ReleasePage(root_, height_);
  heap_ = other.heap_;
  root_ = other.root_;
  height_ = other.height_;
  entry_count_ = other.entry_count_;
  memory_bytes_ = other.memory_bytes_;
  return *this;
}

PageTree::~PageTree() {
  if (root_ != nullptr) ReleasePage(root_, height_);
}

void PageTree::ReplaceLeaf(Cursor& cursor, const LeafBuilder& builder) {
  if (root_ == nullptr) {
    root_ = CreateLeaf(builder);
    return;
  }
  UnsharePath(cursor);
  const bool shrinks = builder.slot_count() < cursor.leaf->slot_count;
  Page*& link = GetLink(cursor, height_);
  if (builder.slot_count() == 0) {
    DetachPage(std::exchange(link, nullptr), 0);
  } else {
    RewriteLeaf(link, builder);
  }
  if (shrinks) Rebalance(cursor);
}

void PageTree::SplitLeaf(Cursor& cursor) {
  UnsharePath(cursor);
  const Leaf& leaf = *cursor.leaf;
  size_t middle = std::max(leaf.slot_count / 2, 2);
  if (leaf.IsBase(middle - 1)) --middle;
  LeafBuilder builder;
  builder.AddEntries(leaf, middle);
  Leaf* right = CreateLeaf(builder);
  builder.Clear();
  builder.CopySlots(leaf, 0, middle);
  Page*& link = GetLink(cursor, height_);
  RewriteLeaf(link, builder);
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
  LeafBuilder builder;
  builder.CopySlots(leaf, 0, leaf.slot_count);
  if (root_ == nullptr) {
    root_ = CreateLeaf(builder);
  } else {
    UnsharePath(cursor);
    InsertLeafAfter(cursor, first_key, CreateLeaf(builder));
  }
  return true;
}

bool PageTree::Compact(size_t max_page_count) {
  // Another copy could refer to any page, and its thread could free one that is read here.
  if (heap_.use_count() > 1) return false;
  for (size_t count = 0; count < max_page_count; ++count) {
    auto* page = static_cast<Page*>(heap_->FindPageToEvacuate());
    if (page == nullptr) return false;
    RelocatePage(page);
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
  void* copy = heap_->Allocate(page->size_bytes + kRecordPaddingBytes);
  link = static_cast<Page*>(std::memcpy(copy, page, page->size_bytes));
  heap_->Free(page);
}

Leaf* PageTree::CreateLeaf(const LeafBuilder& builder) {
  auto* leaf = new (AllocatePage(builder.GetSizeBytes())) Leaf;
  builder.WriteLeaf(*leaf);
  entry_count_ += leaf->CountEntries();
  return leaf;
}

InnerPage* PageTree::CreateInnerPage() { return new (AllocatePage(sizeof(InnerPage))) InnerPage; }

void* PageTree::AllocatePage(size_t size_bytes) {
  memory_bytes_ += GetAllocatedBytes(size_bytes);
  return heap_->Allocate(size_bytes + kRecordPaddingBytes);
}

void PageTree::DetachPage(Page* page, size_t height) {
  memory_bytes_ -= GetAllocatedBytes(page->size_bytes);
  if (height == 0) entry_count_ -= static_cast<Leaf*>(page)->CountEntries();
  ReleasePage(page, height);
}

void PageTree::ReleasePage(Page* page, size_t height) {
  if (page->reference_count.fetch_sub(1, std::memory_order_acq_rel) > 1) return;
  if (height > 0) {
    const std::span children(static_cast<InnerPage*>(page)->children.data(), page->slot_count);
    for (const Page* child : children) PrefetchLine(child);
    for (Page* child : children) ReleasePage(child, height - 1);
  }
  heap_->Free(page);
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
  for (size_t depth = 0; depth < height_; ++depth) {
    cursor.steps[depth].page = UnshareInnerPage(GetLink(cursor, depth), height_ - depth);
  }
}

void PageTree::RewriteLeaf(Page*& link, const LeafBuilder& builder) {
  auto* leaf = static_cast<Leaf*>(link);
  if (leaf->IsShared() ||
      GetAllocatedBytes(leaf->size_bytes) != GetAllocatedBytes(builder.GetSizeBytes())) {
    // Freeing first lets the heap extend the old block, whose cache lines are already loaded.
    DetachPage(leaf, 0);
    link = CreateLeaf(builder);
    return;
  }
  entry_count_ -= leaf->CountEntries();
  builder.WriteLeaf(*leaf);
  entry_count_ += leaf->CountEntries();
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
  RewriteLeaf(parent.children[left_slot], builder);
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
