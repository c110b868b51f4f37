#include "backup/restored_locations.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

class RestoredLocationsTest : public testing::Test {
 protected:
  RestoredLocationsTest() {
    locations_.AddFile(record_);
    locations_.Sort();
  }

  const EntryRecord record_{
      .path = "/a", .size = 5, .mtime_ns = 7, .locations = {{1, 10}, {2, 20}}};
  Entry entry_{.size = 5, .mtime_ns = 7, .locations = record_.locations};
  RestoredLocations locations_;
};

TEST_F(RestoredLocationsTest, MissingFileIsCreatedAndKeepsItsLocations) {
  EXPECT_TRUE(locations_.ObserveEntry("/b", {.locations = {{1, 20}}}).ok());
  EXPECT_TRUE(*locations_.IsMissing(record_));
  EXPECT_TRUE(locations_.IsRestored({2, 20}));
  EXPECT_FALSE(locations_.IsRestored({1, 20}));
}

// A client may delete it during the restore, which queues its locations.
TEST_F(RestoredLocationsTest, ExistingFileIsNeverCreated) {
  EXPECT_TRUE(locations_.ObserveEntry("/a", entry_).ok());
  EXPECT_FALSE(*locations_.IsMissing(record_));
  EXPECT_FALSE(locations_.IsRestored({1, 10}));
}

TEST_F(RestoredLocationsTest, ReleasedLocationOfAnUpdatedFileStaysQueued) {
  entry_.locations.pop_back();
  EXPECT_TRUE(locations_.ObserveEntry("/a", entry_).ok());
  EXPECT_EQ(locations_.IsMissing(record_).code(), ErrorCode::kExists);
  EXPECT_FALSE(locations_.IsRestored({2, 20}));
}

TEST_F(RestoredLocationsTest, RefusesALocationOfARenamedFile) {
  EXPECT_EQ(locations_.ObserveEntry("/renamed", entry_).code(), ErrorCode::kExists);
}

}  // namespace
}  // namespace ridgeway
