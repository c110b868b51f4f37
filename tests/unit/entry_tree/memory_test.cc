#include <gtest/gtest.h>

#include "unit/entry_tree/random_entries.h"
#include "unit/entry_tree/sample_namespace.h"

namespace ridgeway {
namespace {

double GetBytesPerEntry(const EntryTree& tree) {
  return static_cast<double>(tree.GetMemoryBytes()) / tree.entry_count();
}

TEST(EntryTreeMemoryTest, StaysCompactAfterMostEntriesAreErased) {
  constexpr uint64_t kEntryCount = 100000;
  SampleNamespace sample(kEntryCount);
  EntryTree tree;
  for (uint64_t index = 0; index < kEntryCount; ++index) sample.PutEntry(index, tree);
  EXPECT_LT(GetBytesPerEntry(tree), 58);
  for (uint64_t index = 0; index < kEntryCount; ++index) {
    ASSERT_TRUE(index % 20 == 0 || sample.EraseEntry(index, tree));
  }
  EXPECT_LT(GetBytesPerEntry(tree), 68);
}

TEST(EntryTreeMemoryTest, TinyDirectoriesShareLeaves) {
  EntryTree tree;
  StoredEntry entry;
  for (uint64_t index = 0; index < 50000; ++index) {
    SampleNamespace::MakeEntry(index, entry);
    tree.Put({MakeEntryId(kFirstShard, index), 7, "data.bin"}, entry);
  }
  EXPECT_LT(GetBytesPerEntry(tree), 80);
}

TEST(EntryTreeMemoryTest, HoldsCollidingEntriesOfMaximumSize) {
  StoredEntry entry{.attributes = {.id = UINT64_MAX,
                                   .size = UINT64_MAX,
                                   .mtime_ns = INT64_MIN,
                                   .version = UINT64_MAX},
                    .children_key = UINT64_MAX};
  entry.attributes.locations.assign(kMaxLocationCount, {UINT32_MAX, UINT64_MAX});
  EntryTree tree;
  Model model;
  for (int index = 0; index < 256; ++index) {
    const ModelKey key{UINT64_MAX, kMaxNameHash,
                       std::string(kMaxNameBytes, static_cast<char>(index * 37))};
    tree.Put(ToEntryKey(key), model[key] = entry);
  }
  EXPECT_TRUE(MatchesModel(LoadTree(SerializeTree(tree, 1)), model));
  EXPECT_LT(GetBytesPerEntry(tree), 13000);

  entry.attributes.attribute_block.assign(kMaxAttributeBlockBytes, 'x');
  for (auto& [key, stored] : model) tree.Put(ToEntryKey(key), stored = entry);
  EXPECT_TRUE(MatchesModel(LoadTree(SerializeTree(tree, 1)), model));
}

}  // namespace
}  // namespace ridgeway
