#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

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

// A known issue: the recovery does not reserve this growth.
TEST(RecoveredVersionTest, SecondRecoveryAddsNoByte) {
  const size_t initial_bytes = MeasureRecord(EntryType::kFile, 1, 1);
  const size_t recovered_bytes =
      MeasureRecord(EntryType::kFile, 1 + 2 * kRecoveredVersionIncrement, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recovered_bytes, initial_bytes), "recovered_bytes");
}

}  // namespace
}  // namespace ridgeway::tree
