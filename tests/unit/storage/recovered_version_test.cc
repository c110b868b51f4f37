#include <gtest/gtest.h>

#include <array>

#include "base/name_hash.h"
#include "storage/entry_tree.h"
#include "storage/tree/record.h"

namespace ridgeway::tree {
namespace {

// Also expects that the record is decoded to the same entry.
size_t MeasureRecord(EntryType type, uint64_t version, size_t location_count) {
  StoredEntry entry;
  entry.attributes.type = type;
  entry.attributes.version = version;
  entry.attributes.locations.resize(location_count);
  std::array<char, 512> buffer{};
  const std::string_view record(buffer.data(), EncodeRecord({}, "name", entry, buffer.data()));
  const RecordReader reader({}, record);
  StoredEntry decoded;
  reader.DecodeEntry(decoded);
  NameBuffer name_buffer;
  EXPECT_EQ(reader.DecodeName(name_buffer), "name");
  EXPECT_EQ(decoded, entry);
  EXPECT_EQ(DecodeRecordType(record), type);
  return record.size();
}

TEST(RecoveredVersionTest, FirstRecoveryAddsNoByte) {
  for (const uint64_t version : {1, 2, 300}) {
    for (const size_t location_count : {0, 1, 14}) {
      EXPECT_EQ(
          MeasureRecord(EntryType::kFile, version + kRecoveredVersionIncrement, location_count),
          MeasureRecord(EntryType::kFile, version, location_count));
    }
    MeasureRecord(EntryType::kDirectory, version + kRecoveredVersionIncrement, 0);
  }
}

// Returns the memory of `tree`. Also expects that a snapshot and a batch keep the versions.
uint64_t RaiseVersions(EntryTree& tree, uint64_t increment) {
  const EntryTree original = tree;
  original.ScanAll([&](const EntryKey& key, StoredEntry entry) {
    entry.attributes.version += increment;
    tree.Put(key, entry);
    return true;
  });
  std::string block;
  EntryTreeWriter(tree).AppendBlock(SIZE_MAX, block);
  EntryTreeLoader loader;
  EXPECT_TRUE(loader.AddBlock(block).ok());
  EntryBatchBuilder batch;
  loader.Finish().ScanAll([&](const EntryKey& key, const StoredEntry& entry) {
    batch.Add(key, entry);
    return true;
  });
  uint64_t equal_count = 0;
  const auto compare_entry = [&](const EntryKey& key, const StoredEntry& entry) {
    StoredEntry expected;
    EXPECT_TRUE(original.Find(key, expected));
    expected.attributes.version += increment;
    equal_count += entry == expected ? 1 : 0;
    return true;
  };
  EXPECT_TRUE(VisitEntryBatch(batch.Finish(), compare_entry).ok());
  EXPECT_EQ(equal_count, original.entry_count());
  return tree.GetMemoryBytes();
}

TEST(RecoveredVersionTest, LaterRecoveriesAddLessThanOnePercent) {
  EntryTree tree;
  for (uint64_t index = 0; index < 20'000; ++index) {
    const std::string name = "file-" + std::to_string(index);
    StoredEntry entry;
    entry.attributes.id = index << 16;
    entry.attributes.version = index % 10 == 0 ? 1 + index % 700 : 1;
    entry.attributes.locations = {{1, index}};
    tree.Put({1 + index % 7, HashName(0, name), name}, entry);
  }
  const uint64_t max_bytes = tree.GetMemoryBytes() * 101 / 100;
  for (const uint64_t unit_count : {0, 0, 400'001}) {
    EXPECT_LT(RaiseVersions(tree, kRecoveredVersionIncrement + unit_count * kVersionOffsetUnit),
              max_bytes);
  }
}

}  // namespace
}  // namespace ridgeway::tree
