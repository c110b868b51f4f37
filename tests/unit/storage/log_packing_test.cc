#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/log/format.h"
#include "unit/storage/log_harness.h"

namespace ridgeway {
namespace {

using testing::IsEmpty;
using wal::GetSegmentName;

class LogPackingTest : public testing::Test, public LogHarness {
 protected:
  void SetUp() override {
    options.min_packing_bytes = 0;
    ASSERT_TRUE(Restart().ok());
  }

  // Leaves time for the background steps between two commits.
  void CommitSlowly(GroupId group, LogIndex first_index, LogIndex last_index,
                    size_t data_bytes = 4) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      std::string data(data_bytes, '\0');
      for (char& byte : data) byte = static_cast<char>(simulator.GetRandom().Generate());
      log->Append(group, index, 1, 0, data);
      expected_entries_[group].resize(index - 1);
      expected_entries_[group].push_back({index, 1, 0, data});
      simulator.RunFor(10ms);
    }
  }

  void ExpectAllEntries(GroupId group) {
    EXPECT_EQ(*ReadEntries(group, 1, UINT64_MAX), expected_entries_[group]);
    const uint64_t position = log->GetSyncedPosition();
    ASSERT_EQ(Restart().message(), "");
    EXPECT_GE(recovered.synced_position, position);
    EXPECT_TRUE(recovered.has_same_files);
    EXPECT_EQ(recovered.groups[group].entries, expected_entries_[group]);
  }

  std::map<GroupId, std::vector<LogEntry>> expected_entries_;
};

TEST_F(LogPackingTest, PaddingOfSmallCommitsForcesNoSnapshot) {
  CommitSlowly(1, 1, 3 * options.max_retained_bytes / options.block_bytes);
  EXPECT_THAT(log->GetPinningGroups(), IsEmpty());
  ExpectAllEntries(1);
}

TEST_F(LogPackingTest, ShortLogIsPackedOnlyIfFreeSpaceIsScarce) {
  options.min_packing_bytes = UINT64_MAX;
  ASSERT_TRUE(Restart().ok());
  CommitSlowly(1, 1, 200);
  const uint64_t unpacked_bytes = 200 * options.block_bytes;
  EXPECT_GE(log->GetRetainedBytes(), unpacked_bytes);
  simulation::Disk& disk = machine.GetDisk();
  disk.GetConditions().capacity_bytes =
      disk.GetUsedBytes() + options.reserve_bytes + 10 * unpacked_bytes;
  CommitSlowly(1, 201, 400);
  EXPECT_LT(log->GetRetainedBytes(), unpacked_bytes);
  ExpectAllEntries(1);
}

TEST_F(LogPackingTest, EntriesOfCompactedGroupAreFreedBehindThoseOfAnIdleGroup) {
  CommitSlowly(1, 1, 1);
  CommitSlowly(2, 1, 100, 400);
  CommitSlowly(1, 2, 2);
  const uint64_t retained_bytes = log->GetRetainedBytes();
  log->Compact(2, 100, 1);
  simulator.RunFor(3s);
  EXPECT_LT(log->GetRetainedBytes(), retained_bytes / 4);
  ExpectAllEntries(1);
}

TEST_F(LogPackingTest, GroupThatCannotCompactPinsNoSpaceDuringABulkLoad) {
  options.segment_bytes = 256 << 10;
  ASSERT_TRUE(Restart().ok());
  CommitSlowly(1, 1, 1);
  for (LogIndex index = 1; index <= 500; ++index) {
    log->Append(2, index, 1, 0, std::string(wal::kLargeBatchBytes, 'x'));
    ASSERT_TRUE(WaitUntilDurable(2, log->Compact(2, index, 1)));
    simulator.RunFor(10ms);
  }
  EXPECT_LT(log->GetRetainedBytes(), 12 * options.segment_bytes);
  ExpectAllEntries(1);
}

TEST_F(LogPackingTest, GroupThatCannotCompactPinsNoSpaceOnANearlyFullDisk) {
  options.segment_bytes = 16 << 10;
  options.reserve_bytes = 128 << 10;
  ASSERT_TRUE(Restart().ok());
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + options.reserve_bytes;
  simulator.RunFor(2s);
  CommitSlowly(1, 1, 1);
  for (LogIndex index = 1; index <= 1000; ++index) {
    ASSERT_TRUE(WaitUntilDurable(2, log->Append(2, index, 1, 0, std::string(400, 'x'))));
    if (std::ranges::count(log->GetPinningGroups(), 2) > 0) log->Compact(2, index, 1);
    simulator.RunFor(10ms);
  }
  EXPECT_EQ(log->GetSpaceLevel(), SpaceLevel::kNoGrowth);
  ExpectAllEntries(1);
}

TEST_F(LogPackingTest, TruncationByAnOmittedEntryStaysInEffect) {
  CommitSlowly(2, 1, 5);
  CommitSlowly(1, 1, 40, 60);
  CommitSlowly(2, 3, 3, 4000);
  CommitSlowly(1, 41, 80, 60);
  log->Compact(2, 3, 1);
  simulator.RunFor(3s);
  ExpectAllEntries(1);
  EXPECT_THAT(recovered.groups[2].entries, IsEmpty());
}

TEST_F(LogPackingTest, ReadsOverlapPacking) {
  for (LogIndex index = 1; index <= 200; ++index) {
    log->Append(2, index, 1, 0, std::string(100, 'x'));
    if (index % 50 == 0) log->Compact(2, index, 1);
    CommitEntries(1, index, index);
    ASSERT_EQ(ReadEntries(1, 1, index)->size(), index);
  }
}

TEST_F(LogPackingTest, DamageToPackedSegmentIsCorruption) {
  CommitSlowly(1, 1, 100, 60);
  machine.Kill();
  const simulation::DiskImage image = disk.CopyImage();
  const std::string name = GetSegmentName(2, 1);
  const auto open_file = [&] { return *disk.Open(name, FileSystem::OpenMode::kExisting); };
  const auto expect_corruption = [&] {
    EXPECT_EQ(Restart().code(), ErrorCode::kCorruption);
    machine.Kill();
    disk.RollBack(image);
  };
  disk.FlipBit(name, wal::kBatchHeaderBytes);
  expect_corruption();
  ASSERT_TRUE(disk.Remove(name).ok());
  expect_corruption();
  for (uint64_t size_bytes = 0; size_bytes < *open_file()->GetSize();
       size_bytes += options.block_bytes) {
    ASSERT_TRUE(open_file()->Truncate(size_bytes).ok());
    expect_corruption();
  }
}

TEST_F(LogPackingTest, PackedSegmentsOfAnotherLogAreIgnored) {
  CommitSlowly(1, 1, 100, 60);
  machine.Kill();
  const auto source = disk.Open(GetSegmentName(2, 1), FileSystem::OpenMode::kExisting);
  const std::string contents = *(*source)->Read(0, *(*source)->GetSize());
  // A header is valid only under the name for which it was written.
  for (const std::string& name : {GetSegmentName(3, 7), GetSegmentName(900, 1)}) {
    const auto file = disk.Open(name, FileSystem::OpenMode::kCreateOrTruncate);
    ASSERT_TRUE((*file)->Write(0, contents).ok());
  }
  ASSERT_EQ(Restart().message(), "");
  EXPECT_FALSE(recovered.may_lack_segments);
  ExpectAllEntries(1);
}

TEST_F(LogPackingTest, PackingDoesNotHideDamageToItsSource) {
  CommitSlowly(1, 1, 3);
  disk.FlipBit(GetSegmentName(1), 2 * options.block_bytes + wal::kBatchHeaderBytes);
  CommitSlowly(1, 4, 200);
  EXPECT_THAT(*disk.ListFiles(), testing::IsSupersetOf({GetSegmentName(1), GetSegmentName(2, 1)}));
  EXPECT_EQ(Restart().code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace ridgeway
