#include "storage/snapshot_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "simulation/environment/disk.h"
#include "storage/atomic_file.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using Parts = std::vector<std::string>;  // The header, then the blocks.

class DurableFileTest : public testing::Test {
 protected:
  Status WriteSnapshot(const Parts& parts) {
    auto writer = SnapshotWriter::Create(disk, "file", parts.front());
    for (size_t index = 1; index < parts.size(); ++index) {
      RIDGEWAY_RETURN_IF_ERROR((*writer)->AppendBlock(parts[index]));
    }
    return (*writer)->Publish();
  }

  Result<Parts> ReadSnapshot() {
    auto reader = SnapshotReader::Open(disk, "file");
    if (!reader.ok()) return reader.status();
    Parts parts = {(*reader)->GetHeader()};
    for (std::string_view block;; parts.emplace_back(block)) {
      const auto has_block = (*reader)->ReadBlock(block);
      if (!has_block.ok()) return has_block.status();
      if (!*has_block) return parts;
    }
  }

  simulation::Random random{1};
  simulation::Disk disk{random};
  const Parts old_parts = {"old header", "first", "", "third"};
  const Parts new_parts = {"new header", std::string(1000, 'x')};
};

TEST_F(DurableFileTest, BlocksSpanTheWriteAndReadBuffers) {
  Parts parts;
  for (char byte = 'a'; byte <= 'z'; ++byte)
    parts.emplace_back(random.GenerateBelow(1500 << 10), byte);
  ASSERT_TRUE(WriteSnapshot(parts).ok());
  disk.LosePower();
  EXPECT_TRUE(*ReadSnapshot() == parts);
}

TEST_F(DurableFileTest, EveryBitFlipInSnapshotIsCorruption) {
  ASSERT_TRUE(WriteSnapshot(old_parts).ok());
  const simulation::DiskImage image = disk.CopyImage();
  for (uint64_t offset = 0; offset < disk.GetUsedBytes(); ++offset) {
    disk.FlipBit("file", offset);
    EXPECT_EQ(ReadSnapshot().code(), ErrorCode::kCorruption) << offset;
    disk.RollBack(image);
  }
  EXPECT_EQ(*ReadSnapshot(), old_parts);
}

TEST_F(DurableFileTest, EveryTruncationOfSnapshotIsCorruption) {
  ASSERT_TRUE(WriteSnapshot(old_parts).ok());
  const auto file = *disk.Open("file", FileSystem::OpenMode::kExisting);
  while (*file->GetSize() > 0) {
    ASSERT_TRUE(file->Truncate(*file->GetSize() - 1).ok());
    EXPECT_EQ(ReadSnapshot().code(), ErrorCode::kCorruption);
  }
}

TEST_F(DurableFileTest, PowerLossLeavesOldOrNewFiles) {
  for (uint64_t trial = 0; trial < 500; ++trial) {
    ASSERT_TRUE(WriteSnapshot(old_parts).ok() && WriteAtomicFile(disk, "small", 1, "old").ok());
    disk.SetCrashPoint(trial % 20);
    ASSERT_TRUE(WriteSnapshot(new_parts).ok() && WriteAtomicFile(disk, "small", 1, "new").ok());
    disk.LosePower();
    EXPECT_THAT(*ReadSnapshot(), testing::AnyOf(old_parts, new_parts));
    EXPECT_THAT(*ReadAtomicFile(disk, "small", 1), testing::AnyOf("old", "new"));
    ASSERT_TRUE(RemoveTemporaryFiles(disk, [](std::string_view) { return true; }).ok());
    EXPECT_THAT(*disk.ListFiles(), ElementsAre("file", "small", "small.copy"));
  }
}

TEST_F(DurableFileTest, AbandonFreesSpaceAfterFullDisk) {
  disk.GetConditions().capacity_bytes = 1 << 20;
  const auto writer = *SnapshotWriter::Create(disk, "file", "header");
  const std::string block(1 << 20, 'x');
  ASSERT_TRUE(writer->AppendBlock(block).ok());
  EXPECT_EQ(writer->AppendBlock(block).code(), ErrorCode::kNoSpace);
  ASSERT_TRUE(writer->Abandon().ok());
  EXPECT_EQ(disk.GetUsedBytes(), 0);
}

}  // namespace
}  // namespace ridgeway
