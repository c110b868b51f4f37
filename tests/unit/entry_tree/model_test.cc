// Applies random operations to an EntryTree and a std::map, and compares every result.

#include <gtest/gtest.h>

#include <vector>

#include "unit/entry_tree/random_entries.h"

namespace ridgeway {
namespace {

class EntryTreeModelTest : public testing::TestWithParam<KeySpace> {
 protected:
  // Returns an existing key three times out of four.
  ModelKey DrawLikelyKey() {
    ModelKey key = random_.DrawKey();
    const auto existing = model_.lower_bound(key);
    return existing == model_.end() || random_.DrawBelow(4) == 0 ? key : existing->first;
  }

  void CheckFind(const ModelKey& key) {
    StoredEntry entry;
    ASSERT_EQ(tree_.Find(ToEntryKey(key), entry), model_.contains(key));
    ASSERT_TRUE(entry == (model_.contains(key) ? model_.at(key) : StoredEntry()));
    EntryLookup lookup{ToEntryKey(key)};
    EntryLookup missing{{std::get<0>(key), std::get<1>(key), "/"}, true};
    const std::array batch = {&missing, &lookup};
    tree_.PrefetchLeaves(batch);
    tree_.FindMany(batch);
    ASSERT_EQ(lookup.exists, model_.contains(key));
    ASSERT_TRUE(lookup.entry == entry);
    ASSERT_EQ(missing.exists, model_.contains(ToModelKey(missing.key)));
  }

  void CheckRange(ModelKey after, bool erases) {
    if (random_.DrawBelow(4) == 0) after = {std::get<0>(after), 0, ""};
    const NameHash last_hash = random_.DrawBelow(2) ? kMaxNameHash : std::get<1>(random_.DrawKey());
    const size_t limit = random_.DrawBelow(random_.DrawBelow(10) == 0 ? 500 : 10);
    std::vector<std::pair<ModelKey, StoredEntry>> expected;
    for (auto next = model_.upper_bound(after);
         next != model_.end() && std::get<0>(next->first) == std::get<0>(after) &&
         std::get<1>(next->first) <= last_hash && expected.size() <= limit;
         ++next) {
      expected.emplace_back(*next);
    }
    std::vector<std::pair<ModelKey, StoredEntry>> visited;
    const auto visitor = [&](const EntryKey& key, const StoredEntry& entry) {
      visited.emplace_back(ToModelKey(key), entry);
      if (visited.size() > limit) return false;
      if (erases) model_.erase(ToModelKey(key));
      return true;
    };
    if (erases) {
      tree_.EraseWhile(ToEntryKey(after), last_hash, visitor);
    } else {
      tree_.Scan(ToEntryKey(after), last_hash, visitor);
    }
    ASSERT_TRUE(visited == expected);
  }

  void ApplyOperation(uint64_t insert_percent) {
    if (random_.DrawBelow(100) < insert_percent) return random_.PutEntries(1, tree_, model_);
    const ModelKey key = DrawLikelyKey();
    const uint64_t choice = random_.DrawBelow(100);
    if (choice < 50) {
      ASSERT_EQ(tree_.Erase(ToEntryKey(key)), model_.erase(key) == 1);
    } else if (choice < 65) {
      tree_.Put(ToEntryKey(key), model_[key] = random_.DrawEntry());
    } else if (choice < 90) {
      CheckFind(key);
    } else {
      CheckRange(key, choice >= 98);
    }
  }

  RandomEntries random_{1, GetParam()};
  EntryTree tree_;
  Model model_;
};

TEST_P(EntryTreeModelTest, MatchesMapWhileGrowingAndShrinking) {
  std::vector<std::pair<EntryTree, Model>> snapshots(2);
  for (const uint64_t insert_percent : {90, 90, 90, 90, 40, 0, 0, 0, 0, 0, 60, 0}) {
    for (int step = 0; step < 6000; ++step) ASSERT_NO_FATAL_FAILURE(ApplyOperation(insert_percent));
    ASSERT_TRUE(MatchesModel(tree_, model_));
    auto& snapshot = snapshots[random_.DrawBelow(snapshots.size())];
    ASSERT_TRUE(MatchesModel(snapshot.first, snapshot.second));
    snapshot = {tree_, model_};
    if (random_.DrawBelow(4) == 0) tree_ = LoadTree(SerializeTree(tree_, 10000));
  }
  for (const auto& [key, entry] : model_) ASSERT_TRUE(tree_.Erase(ToEntryKey(key)));
  EXPECT_EQ(tree_.entry_count(), 0);
  EXPECT_EQ(tree_.GetMemoryBytes(), 0);
  for (const auto& [tree, model] : snapshots) EXPECT_TRUE(MatchesModel(tree, model));
}

INSTANTIATE_TEST_SUITE_P(KeySpaces, EntryTreeModelTest,
                         testing::Values(KeySpace{.directory_count = 1},
                                         KeySpace{.directory_count = 200},
                                         KeySpace{.directory_count = 1000000},
                                         KeySpace{.directory_count = 1, .hash_count = 1},
                                         KeySpace{.directory_count = 4, .hash_count = 50},
                                         KeySpace{.directory_count = 3000, .hash_count = 2}),
                         [](const testing::TestParamInfo<KeySpace>& info) {
                           return std::to_string(info.param.directory_count) + "Directories" +
                                  std::to_string(info.param.hash_count) + "Hashes";
                         });

}  // namespace
}  // namespace ridgeway
