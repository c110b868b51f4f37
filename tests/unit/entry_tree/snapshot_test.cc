#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <vector>

#include "unit/entry_tree/random_entries.h"

namespace ridgeway {
namespace {

void EraseDirectory(EntryTree& tree, DirectoryKey directory) {
  tree.EraseRange(directory, {}, SIZE_MAX, [](const EntryKey&, const StoredEntry&) {});
}

TEST(EntryTreeSnapshotTest, CopiesAreReadModifiedAndDestroyedOnOtherThreads) {
  RandomEntries random(1);
  EntryTree tree;
  Model model;
  random.PutEntries(25000, tree, model);  // Enough to allocate from arenas.
  std::vector<std::future<void>> readers;
  for (uint64_t round = 0; round < 6; ++round) {
    auto check_copy = [round](EntryTree copy, Model expected) {
      EXPECT_TRUE(MatchesModel(LoadTree(SerializeTree(copy, 65536)), expected));
      RandomEntries(100 + round).PutEntries(2000, copy, expected);
      EXPECT_TRUE(MatchesModel(copy, expected));
      copy = EntryTree();
    };
    readers.push_back(std::async(std::launch::async, check_copy, tree, model));
    random.PutEntries(3000, tree, model);
    EraseDirectory(tree, round);
    model.erase(model.lower_bound({round, 0, ""}), model.lower_bound({round + 1, 0, ""}));
  }
  for (auto& reader : readers) reader.get();
  EXPECT_TRUE(MatchesModel(tree, model));
}

TEST(EntryTreeSnapshotTest, WriterIgnoresLaterChangesAndOutlivesTheTree) {
  auto tree = std::make_unique<EntryTree>();
  Model model;
  RandomEntries(2).PutEntries(2000, *tree, model);
  EntryTreeWriter writer(*tree);
  EraseDirectory(*tree, 0);
  tree.reset();
  std::string block;
  ASSERT_TRUE(writer.AppendBlock(SIZE_MAX, block));
  EXPECT_FALSE(writer.AppendBlock(SIZE_MAX, block));
  EXPECT_TRUE(MatchesModel(LoadTree({block}), model));
}

TEST(EntryTreeSnapshotTest, EraseVisitorMayScanAndCopyTheTree) {
  EntryTree tree;
  Model model;
  RandomEntries(3, {.directory_count = 1}).PutEntries(300, tree, model);
  std::vector<EntryTree> copies;
  tree.EraseRange(0, {}, SIZE_MAX, [&](const EntryKey& key, const StoredEntry& entry) {
    tree.Scan(key, kMaxNameHash, [](const EntryKey&, const StoredEntry&) { return true; });
    copies.push_back(tree);
    EXPECT_TRUE(model.at(ToModelKey(key)) == entry);
  });
  EXPECT_EQ(tree.entry_count(), 0);
  ASSERT_EQ(copies.size(), std::ranges::count_if(model, [](const auto& item) {
              return item.second.attributes.is_directory();
            }));
  EXPECT_TRUE(MatchesModel(copies.front(), model));
}

}  // namespace
}  // namespace ridgeway
