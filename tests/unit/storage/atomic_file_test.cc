#include "storage/atomic_file.h"

#include <gmock/gmock.h>

#include "simulation/environment/disk.h"

namespace ridgeway {
namespace {

constexpr std::array kCopyNames = {"file", "file.copy"};

class AtomicFileTest : public testing::Test {
 protected:
  void SetUp() override { WriteContents("old"); }

  void WriteContents(std::string_view contents) {
    ASSERT_TRUE(WriteAtomicFile(disk_, "file", 1, contents).ok());
  }
  Result<std::string> ReadContents() { return ReadAtomicFile(disk_, "file", 1); }

  // Reads twice, the second time without the copy that `damaged_name` was repaired from.
  void ExpectRepair(std::string_view damaged_name) {
    ASSERT_TRUE(ReadContents().ok());
    disk_.GetConditions() = {};
    ASSERT_TRUE(disk_.Remove(kCopyNames[damaged_name == kCopyNames[0]]).ok());
    const Result<std::string> contents = ReadContents();
    ASSERT_TRUE(contents.ok()) << contents.status().ToString();
    EXPECT_EQ(*contents, "old");
  }

  simulation::Random random_{1};
  simulation::Disk disk_{random_};
};

TEST_F(AtomicFileTest, RepairsEveryBitFlipAndTruncationOfOneCopy) {
  const uint64_t size_bytes = disk_.GetUsedBytes() / kCopyNames.size();
  for (const char* name : kCopyNames) {
    for (uint64_t offset = 0; offset < size_bytes; ++offset) {
      disk_.FlipBit(name, offset);
      ExpectRepair(name);
      ASSERT_TRUE((*disk_.Open(name, FileSystem::OpenMode::kExisting))->Truncate(offset).ok());
      ExpectRepair(name);
    }
  }
}

TEST_F(AtomicFileTest, RepairsAMissingOrUnreadableCopy) {
  for (const char* name : kCopyNames) {
    ASSERT_TRUE(disk_.Remove(name).ok());
    ExpectRepair(name);
    disk_.GetConditions().unreadable_names = {name};
    ExpectRepair(name);
  }
}

TEST_F(AtomicFileTest, ReadsWithoutSpaceForTheRepair) {
  disk_.FlipBit("file", 0);
  disk_.GetConditions().capacity_bytes = disk_.GetUsedBytes();
  EXPECT_EQ(*ReadContents(), "old");
}

TEST_F(AtomicFileTest, DamageAfterAnInterruptedWriteNeverRevertsToOlderContents) {
  for (uint64_t trial = 0; trial < 480; ++trial) {
    WriteContents("old");
    disk_.SetCrashPoint(trial % 12);
    WriteContents("new");
    disk_.LosePower();
    disk_.GetConditions().capacity_bytes = trial / 12 % 2 == 0 ? 0 : 1 << 20;
    const std::string first_contents = *ReadContents();
    disk_.GetConditions() = {};
    disk_.FlipBit(kCopyNames[trial / 24 % 2], 0);
    EXPECT_THAT(*ReadContents(), testing::AnyOf(first_contents, "new")) << trial;
  }
}

TEST_F(AtomicFileTest, SurvivesPowerLossDuringARepair) {
  for (uint64_t trial = 0; trial < 120; ++trial) {
    disk_.FlipBit(kCopyNames[trial / 6 % 2], 0);
    disk_.SetCrashPoint(trial % 6);
    ASSERT_TRUE(ReadContents().ok());
    disk_.LosePower();
    EXPECT_EQ(*ReadContents(), "old");
  }
}

TEST_F(AtomicFileTest, DistinguishesVersionIoErrorDamageAndAbsence) {
  EXPECT_EQ(ReadAtomicFile(disk_, "file", 2).code(), ErrorCode::kVersionMismatch);
  for (const char* name : kCopyNames) disk_.FlipBit(name, 0);
  for (const char* name : kCopyNames) {
    disk_.GetConditions().unreadable_names = {name};
    EXPECT_EQ(ReadContents().code(), ErrorCode::kIoError);
    disk_.GetConditions() = {};
    EXPECT_EQ(ReadContents().code(), ErrorCode::kCorruption);
    ASSERT_TRUE(disk_.Remove(name).ok());
  }
  EXPECT_EQ(ReadContents().code(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace ridgeway
