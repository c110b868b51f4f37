#include "namespace/entry_version.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "namespace/operations/write_executor.h"

namespace ridgeway {
namespace {

TEST(EntryVersionTest, BasesAreDistinctAndExactInDoubles) {
  std::vector<uint64_t> bases;
  for (const uint64_t key : {0x5851f42d4c957f2d, 0x14057b7ef767814f}) {
    for (const EntryId id_base : {EntryId{0}, EntryId{1} << 52, EntryId{1} << 63}) {
      for (uint64_t index = 0; index < 20'000; ++index) {
        bases.push_back(ComputeVersionBase(key, id_base + MakeEntryId(index % 100, index / 100)));
      }
    }
  }
  std::ranges::sort(bases);
  const auto is_near = [](uint64_t lower, uint64_t higher) { return higher - lower < 1000; };
  EXPECT_EQ(std::ranges::adjacent_find(bases, is_near), bases.end());
  EXPECT_GE(bases.front(), uint64_t{1} << 51);
  EXPECT_LT(bases.back() + (uint64_t{1} << 51), uint64_t{1} << 53);
}

// The retry table keeps the result, and replicas compare their tables.
TEST(EntryVersionTest, LegacyWriteComparesAndReturnsTheCounter) {
  Namespace name_space(kFirstShard, 7);
  WriteExecutor executor(name_space);
  executor.Execute({.operation = Operation::kCreate, .path = "/file"}, {.is_legacy = true});
  const Request update{.operation = Operation::kUpdate, .path = "/file", .if_version = 1};
  EXPECT_EQ(executor.Execute(update, {}).result.error, ErrorCode::kVersionMismatch);

  const WriteResult result = executor.Execute(update, {.is_legacy = true}).result;
  ByteReader reader(result.entry);
  Entry entry;
  ASSERT_TRUE(DecodeEntry(reader, entry));
  EXPECT_EQ(entry.version, 2);
  EXPECT_EQ(executor.Execute(update, {.is_legacy = true}).result.error,
            ErrorCode::kVersionMismatch);
}

}  // namespace
}  // namespace ridgeway
