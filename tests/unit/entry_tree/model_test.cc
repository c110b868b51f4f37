// Applies random operations to an EntryTree and a std::map, and compares every result.

#include <gtest/gtest.h>

#include <vector>

#include "unit/entry_tree/random_entries.h"

namespace ridgeway {
namespace {

class EntryTreeModelTest : public testing::TestWithParam<KeySpace> {
 protected:
  using Items = std::vector<std::pair<ModelKey, StoredEntry>>;

  // Returns an existing key three times out of four.
  ModelKey GenerateLikelyKey() {
    ModelKey key = random_.GenerateKey();
    const auto existing = model_.lower_bound(key);
    return existing == model_.end() || random_.GenerateBelow(4) == 0 ? key : existing->first;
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
    if (erases) std::get<2>(after).clear();
    if (random_.GenerateBelow(4) == 0) after = {std::get<0>(after), 0, ""};
    const NameHash last_hash =
        random_.GenerateBelow(2) ? kMaxNameHash : std::get<1>(random_.GenerateKey());
    const size_t limit = random_.GenerateBelow(random_.GenerateBelow(10) == 0 ? 500 : 10);
    Items expected;
    for (auto next = model_.upper_bound(after);
         next != model_.end() && std::get<0>(next->first) == std::get<0>(after) &&
         std::get<1>(next->first) <= last_hash && expected.size() <= limit;
         ++next) {
      expected.emplace_back(*next);
    }
    if (erases) return CheckEraseRange(after, last_hash, limit, expected);
    Items visited;
    tree_.Scan(ToEntryKey(after), last_hash, [&](const EntryKey& key, const StoredEntry& entry) {
      visited.emplace_back(ToModelKey(key), entry);
      return visited.size() <= limit;
    });
    ASSERT_TRUE(visited == expected);
  }

  // `expected` has the first `limit` + 1 entries of the range.
  void CheckEraseRange(const ModelKey& first, NameHash last_hash, size_t limit, Items expected) {
    Items directories;
    const auto result = tree_.EraseRange(std::get<0>(first), {std::get<1>(first), last_hash}, limit,
                                         [&](const EntryKey& key, const StoredEntry& entry) {
                                           directories.emplace_back(ToModelKey(key), entry);
                                         });
    ASSERT_EQ(result.is_finished, expected.size() <= limit);
    expected.resize(std::min(expected.size(), limit));
    ASSERT_EQ(result.erased_count, expected.size());
    for (const auto& [key, entry] : expected) model_.erase(key);
    std::erase_if(expected,
                  [](const auto& item) { return !item.second.attributes.is_directory(); });
    ASSERT_TRUE(directories == expected);
  }

  // The keys are adjacent to each other. They may include an existing key, or be out of order.
  void PutBatch(ModelKey key) {
    EntryBatchBuilder batch;
    const bool varies_name = std::get<2>(key).size() < 100 && random_.GenerateBelow(2) == 0;
    const int hash_step = random_.GenerateBelow(8) == 0 ? -1 : 1;
    size_t directory_count = 0;
    for (size_t count = random_.GenerateBelow(150); count > 0; --count) {
      const StoredEntry& entry = model_[key] = random_.GenerateEntry();
      batch.Add(ToEntryKey(key), entry);
      directory_count += entry.attributes.is_directory();
      if (varies_name) {
        std::get<2>(key) += 'x';
      } else {
        std::get<1>(key) += hash_step;
      }
    }
    ASSERT_TRUE(tree_
                    .PutBatch(batch.Finish(),
                              [&](const EntryKey&, const StoredEntry&) { --directory_count; })
                    .ok());
    ASSERT_EQ(directory_count, 0);
  }

  // Other writes and a compaction may expire the position before its use, and a copy may share its
  // pages.
  void WriteAtPosition(const ModelKey& key) {
    EntryLookup lookup{.key = ToEntryKey(key), .path_hint = random_.GenerateBelow(1 << 15)};
    if (random_.GenerateBelow(2) == 0) tree_.PrefetchLeaves(std::array{&lookup});
    EntryPosition position;
    tree_.FindForWrite(lookup, position);
    const StoredEntry& entry = lookup.entry;
    ASSERT_EQ(lookup.exists, model_.contains(key));
    ASSERT_TRUE(entry == (model_.contains(key) ? model_.at(key) : StoredEntry()));
    const uint64_t choice = random_.GenerateBelow(8);
    const ModelKey neighbor(std::get<0>(key), std::get<1>(key), "0");
    if (choice == 0) tree_.Put(ToEntryKey(neighbor), model_[neighbor] = random_.GenerateEntry());
    if (choice == 1) {
      ASSERT_EQ(tree_.Erase(ToEntryKey(key)).has_value(), model_.erase(key) == 1);
    }
    if (choice == 2) tree_.Compact(8);
    const EntryTree copy = choice == 3 ? tree_ : EntryTree();
    const bool was_in_copy = choice == 3 && model_.contains(key);
    if (random_.GenerateBelow(2) == 0) {
      tree_.Put(ToEntryKey(key), model_[key] = random_.GenerateEntry(), &position);
    } else {
      ASSERT_EQ(tree_.Erase(ToEntryKey(key), &position).has_value(), model_.erase(key) == 1);
    }
    StoredEntry copied_entry;
    ASSERT_EQ(copy.Find(ToEntryKey(key), copied_entry), was_in_copy);
    ASSERT_TRUE(!was_in_copy || copied_entry == entry);
  }

  void ApplyOperation(uint64_t insert_percent) {
    if (random_.GenerateBelow(100) < insert_percent) return random_.PutEntries(1, tree_, model_);
    const ModelKey key = GenerateLikelyKey();
    const uint64_t choice = random_.GenerateBelow(100);
    if (choice < 50) {
      ASSERT_EQ(tree_.Erase(ToEntryKey(key)).has_value(), model_.erase(key) == 1);
    } else if (choice < 65) {
      tree_.Put(ToEntryKey(key), model_[key] = random_.GenerateEntry());
    } else if (choice < 75) {
      WriteAtPosition(key);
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
    auto& snapshot = snapshots[random_.GenerateBelow(snapshots.size())];
    ASSERT_TRUE(MatchesModel(snapshot.first, snapshot.second));
    snapshot = {tree_, model_};
    if (random_.GenerateBelow(4) == 0) tree_ = LoadTree(SerializeTree(tree_, 10000));
  }
  for (const auto& [key, entry] : model_) ASSERT_TRUE(tree_.Erase(ToEntryKey(key)));
  EXPECT_EQ(tree_.entry_count(), 0);
  EXPECT_EQ(tree_.GetMemoryBytes(), 0);
  for (const auto& [tree, model] : snapshots) EXPECT_TRUE(MatchesModel(tree, model));
}

TEST_P(EntryTreeModelTest, MatchesMapAfterBatches) {
  for (int round = 0; round < 10; ++round) {
    const std::pair snapshot(tree_, model_);
    for (int step = 0; step < 30; ++step) {
      ASSERT_NO_FATAL_FAILURE(PutBatch(GenerateLikelyKey()));
      for (int count = 0; count < 50; ++count) ASSERT_NO_FATAL_FAILURE(ApplyOperation(30));
    }
    ASSERT_TRUE(MatchesModel(tree_, model_));
    ASSERT_TRUE(MatchesModel(snapshot.first, snapshot.second));
  }
  EXPECT_TRUE(MatchesModel(LoadTree(SerializeTree(tree_, 10000)), model_));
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
