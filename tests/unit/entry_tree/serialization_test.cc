#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "base/attribute_block.h"
#include "unit/entry_tree/random_entries.h"

namespace ridgeway {
namespace {

using EntryList = std::vector<std::pair<ModelKey, StoredEntry>>;

Status DecodeBatch(std::string_view batch, EntryList& entries) {
  return VisitEntryBatch(batch, [&](const EntryKey& key, const StoredEntry& entry) {
    entries.emplace_back(ToModelKey(key), entry);
    return true;
  });
}

// Returns one block for each leaf.
std::vector<std::string> SerializeRandomTree(uint64_t seed, KeySpace space, size_t entry_count) {
  EntryTree tree;
  Model model;
  RandomEntries(seed, space).PutEntries(entry_count, tree, model);
  return SerializeTree(tree, 1);
}

void MutateBytes(RandomEntries& random, std::string& bytes) {
  // Half of the mutations are near the start, where the slot index is.
  const size_t limit = random.GenerateBelow(2) ? bytes.size() : std::min<size_t>(bytes.size(), 100);
  const size_t offset = random.GenerateBelow(limit);
  const uint64_t choice = random.GenerateBelow(20);
  if (choice == 0) {
    bytes.resize(offset + 1);
  } else if (choice < 10) {
    bytes[offset] = static_cast<char>(random.GenerateBelow(256));
  } else {
    bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << random.GenerateBelow(8));
  }
}

TEST(EntryTreeSerializationTest, LoaderAndBatchDetectASharedFile) {
  for (const bool is_shared : {false, true}) {
    EntryTree tree;
    for (NameHash hash = 0; hash < 1000; ++hash) {
      AttributeFields fields;
      fields.flags = is_shared && hash == 500 ? AttributeFields::kShared : AttributeFields::kMode;
      StoredEntry entry;
      entry.attributes.attribute_block = fields.Encode();
      tree.Put({1, hash, "name"}, entry);
    }
    EXPECT_EQ(tree.may_have_shared_files(), is_shared);
    const std::vector<std::string> blocks = SerializeTree(tree, 1);
    EXPECT_EQ(LoadTree(blocks).may_have_shared_files(), is_shared);
    EntryTree destination;
    for (const std::string& block : blocks)
      ASSERT_TRUE(destination.PutBatch(block, [](const auto&, const auto&) {}).ok());
    EXPECT_EQ(destination.may_have_shared_files(), is_shared);
  }
}

TEST(EntryBatchTest, PreservesAnyOrderAndDuplicateKeys) {
  EntryBatchBuilder builder;
  for (const uint64_t directory_count : {1, 3, 1000}) {
    RandomEntries random(directory_count, {.directory_count = directory_count});
    EntryList expected;
    for (int index = 0; index < 3000; ++index) {
      ModelKey key = index % 10 == 9 ? expected.back().first : random.GenerateKey();
      expected.emplace_back(std::move(key), random.GenerateEntry());
      builder.Add(ToEntryKey(expected.back().first), expected.back().second);
    }
    const double estimate = builder.GetSizeBytes();
    const std::string batch = builder.Finish();
    EXPECT_NEAR(estimate, batch.size(), 16);
    EntryList decoded;
    ASSERT_TRUE(DecodeBatch(batch, decoded).ok());
    EXPECT_TRUE(decoded == expected);

    int visit_count = 0;
    const auto visit_hundred = [&](const EntryKey&, const StoredEntry&) {
      return ++visit_count < 100;
    };
    EXPECT_TRUE(VisitEntryBatch(batch, visit_hundred).ok());
    EXPECT_EQ(visit_count, 100);
  }
  EXPECT_EQ(builder.GetSizeBytes(), 0);
  EXPECT_EQ(builder.Finish(), "");
}

TEST(EntryTreeLoaderTest, EmptyTreeHasNoBlocks) {
  EXPECT_TRUE(SerializeTree(EntryTree(), 1).empty());
  EXPECT_TRUE(MatchesModel(LoadTree({}), {}));
}

TEST(EntryTreeLoaderTest, EqualHistoriesGiveEqualBytes) {
  EXPECT_TRUE(SerializeRandomTree(1, {}, 2000) == SerializeRandomTree(1, {}, 2000));
}

TEST(EntryTreeLoaderTest, RejectsRepeatedAndReorderedBlocks) {
  const auto blocks = SerializeRandomTree(2, {}, 500);
  for (const size_t late_index : {0, 1, 2, 3}) {
    EntryTreeLoader loader;
    ASSERT_TRUE(loader.AddBlock(blocks[1] + blocks[3]).ok());
    EXPECT_EQ(loader.AddBlock(blocks[late_index]).code(), ErrorCode::kCorruption);
  }
}

TEST(EntryTreeLoaderTest, RejectsEveryTruncationOfALeaf) {
  const std::string block = SerializeRandomTree(3, {}, 100).front();
  for (size_t size = 1; size < block.size(); ++size) {
    EXPECT_EQ(EntryTreeLoader().AddBlock(block.substr(0, size)).code(), ErrorCode::kCorruption);
  }
}

// A replica discards a snapshot that fails with corruption.
TEST(EntryTreeLoaderTest, UnknownPageVersionIsAVersionMismatch) {
  std::string block = SerializeRandomTree(4, {}, 1).front();
  block[0] = 9;
  const Status status = EntryTreeLoader().AddBlock(block);
  EXPECT_EQ(status.code(), ErrorCode::kVersionMismatch);
  EXPECT_EQ(status.message(), "entry page at offset 0: format version is 9, expected 1");
}

// A mutation may hit the format version of a page.
bool IsRejection(const Status& status) {
  return status.code() == ErrorCode::kCorruption || status.code() == ErrorCode::kVersionMismatch;
}

// Blocks have no checksum of their own, so a mutation may yield other valid entries. The tree must
// then be consistent and remain usable.
TEST(EntryTreeLoaderTest, MutatedBlocksAreRejectedOrLoadAConsistentTree) {
  int accepted_count = 0;
  int rejected_count = 0;
  for (const KeySpace space : {KeySpace{1}, KeySpace{100}, KeySpace{2, 3}}) {
    const auto blocks = SerializeRandomTree(5, space, 600);
    RandomEntries random(6, space);
    for (int round = 0; round < 5000; ++round) {
      std::string block = blocks[random.GenerateBelow(blocks.size())];
      for (uint64_t count = 1 + random.GenerateBelow(3); count > 0; --count)
        MutateBytes(random, block);
      EntryList entries;
      const Status batch_status = DecodeBatch(block, entries);
      ASSERT_TRUE(batch_status.ok() || IsRejection(batch_status));
      EntryTreeLoader loader;
      if (const Status status = loader.AddBlock(block); !status.ok()) {
        ASSERT_TRUE(IsRejection(status)) << status.ToString();
        ++rejected_count;
        continue;
      }
      ++accepted_count;
      EntryTree tree = loader.Finish();
      Model model(entries.begin(), entries.end());
      random.PutEntries(10, tree, model);
      ASSERT_TRUE(MatchesModel(tree, model)) << "round " << round;
    }
  }
  EXPECT_GT(accepted_count, 1000);
  EXPECT_GT(rejected_count, 1000);
}

}  // namespace
}  // namespace ridgeway
