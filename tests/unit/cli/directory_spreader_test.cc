#include "transfer/directory_spreader.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace ridgeway {
namespace {

// The records are sorted, with `files_per_directory` in each directory below /data/set.
std::vector<EntryRecord> CreateRecords(size_t record_count, size_t files_per_directory) {
  std::vector<EntryRecord> records(record_count);
  for (size_t index = 0; index < record_count; ++index) {
    records[index].path = fmt::format("/data/set/{}/{}", index / files_per_directory, index);
  }
  return records;
}

TEST(DirectorySpreaderTest, ChoosesTheParentOfManySmallDirectories) {
  EXPECT_EQ(FindFanOutDirectory(CreateRecords(60'000, 500)), "/data/set");
}

TEST(DirectorySpreaderTest, ChoosesOneLargeDirectoryItself) {
  EXPECT_EQ(FindFanOutDirectory(CreateRecords(60'000, 55'000)), "/data/set/0");
}

TEST(DirectorySpreaderTest, LeavesSmallImportsAndMediumDirectoriesAlone) {
  EXPECT_EQ(FindFanOutDirectory(CreateRecords(10'000, 500)), std::nullopt);
  EXPECT_EQ(FindFanOutDirectory(CreateRecords(60'000, 15'000)), std::nullopt);
}

}  // namespace
}  // namespace ridgeway
