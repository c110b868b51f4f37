#include <utility>

#include "base/check.h"
#include "storage/entry_tree.h"
#include "storage/tree/leaf_block.h"
#include "storage/tree/leaf_builder.h"

namespace ridgeway {

EntryTreeWriter::EntryTreeWriter(const EntryTree& tree)
    : pages_(tree.pages_), cursor_(pages_.SeekFirst()) {}

EntryTreeWriter::~EntryTreeWriter() = default;

bool EntryTreeWriter::AppendBlock(size_t target_bytes, std::string& block) {
  if (cursor_.leaf == nullptr) return false;
  const size_t initial_bytes = block.size();
  do {
    cursor_.PrefetchNextLeaf();
    tree::SerializeLeaf(*cursor_.leaf, block);
  } while (cursor_.AdvanceLeaf() && block.size() - initial_bytes < target_bytes);
  return true;
}

EntryTreeLoader::EntryTreeLoader() = default;
EntryTreeLoader::~EntryTreeLoader() = default;

Status EntryTreeLoader::AddBlock(std::string_view block) {
  bool is_sorted = true;
  RIDGEWAY_RETURN_IF_ERROR(tree::VisitLeaves(block, [&](const tree::Leaf& leaf) {
    tree_.may_have_shared_files_ = tree_.may_have_shared_files_ || tree::HasSharedFile(leaf);
    is_sorted = tree::IsSorted(leaf) && tree_.pages_.AppendLeaf(leaf);
    return is_sorted;
  }));
  if (is_sorted) return {};
  return Status(ErrorCode::kCorruption, "entry page has keys that are not in ascending order");
}

EntryTree EntryTreeLoader::Finish() { return std::exchange(tree_, EntryTree()); }

EntryBatchBuilder::EntryBatchBuilder() : leaf_(std::make_unique<tree::LeafBuilder>()) {}
EntryBatchBuilder::~EntryBatchBuilder() = default;

void EntryBatchBuilder::Add(const EntryKey& key, const StoredEntry& entry) {
  if (!tree::CanGrow(leaf_->slot_count(), leaf_->GetSizeBytes(), key, entry)) FlushLeaf();
  leaf_->AddEntry(key, entry);
}

size_t EntryBatchBuilder::GetSizeBytes() const {
  return batch_.size() + (leaf_->slot_count() == 0 ? 0 : leaf_->GetSizeBytes());
}

std::string EntryBatchBuilder::Finish() {
  FlushLeaf();
  return std::exchange(batch_, {});
}

void EntryBatchBuilder::FlushLeaf() {
  if (leaf_->slot_count() == 0) return;
  tree::LeafBuffer buffer;
  leaf_->WriteLeaf(buffer.leaf);
  tree::SerializeLeaf(buffer.leaf, batch_);
  leaf_->Clear();
}

Status VisitEntryBatch(std::string_view batch, EntryVisitor visitor) {
  StoredEntry entry;
  return tree::VisitLeaves(batch, [&](const tree::Leaf& leaf) {
    return leaf.VisitSlots(0, leaf.slot_count, entry, visitor) == leaf.slot_count;
  });
}

}  // namespace ridgeway
