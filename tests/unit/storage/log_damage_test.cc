#include <gtest/gtest.h>

#include "storage/atomic_file.h"
#include "storage/log/format.h"
#include "unit/storage/log_harness.h"

namespace ridgeway {
namespace {

using wal::GetSegmentName;

constexpr uint64_t kBlockBytes = 128;

// In the first segment, block 0 is the boot batch and block N holds entry N.
class LogDamageTest : public testing::Test, public LogHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(Restart().ok()); }

  // Returns the generation of the newest segment with a batch.
  wal::Generation FillSegments() {
    for (LogIndex index = 1; index <= 70; ++index) {
      CommitEntries(1, index, index);
      simulator.RunFor(5ms);
    }
    simulator.RunFor(1s);
    return wal::ReadManifest(disk)->started_generation;
  }

  std::unique_ptr<File> OpenSegment(wal::Generation generation) {
    return *disk.Open(GetSegmentName(generation), FileSystem::OpenMode::kExisting);
  }

  void ZeroBlock(wal::Generation generation, uint64_t block_index) {
    ASSERT_TRUE(OpenSegment(generation)
                    ->Write(block_index * kBlockBytes, std::string(kBlockBytes, '\0'))
                    .ok());
  }

  void ExpectEntryCount(size_t entry_count) {
    const Status status = Restart();
    ASSERT_TRUE(status.ok()) << status.ToString();
    EXPECT_EQ(recovered.groups[1].entries.size(), entry_count);
  }

  // Twice, since a failed recovery must not cut the evidence.
  void ExpectCorruption() {
    EXPECT_EQ(Restart().code(), ErrorCode::kCorruption);
    EXPECT_EQ(Restart().code(), ErrorCode::kCorruption);
  }
};

TEST_F(LogDamageTest, TornPayloadOfLastBatchIsCut) {
  CommitEntries(1, 1, 3);
  disk.FlipBit(GetSegmentName(1), 3 * kBlockBytes + wal::kBatchHeaderBytes);
  ExpectEntryCount(2);
}

TEST_F(LogDamageTest, LastBatchWithoutItsFirstBlockIsCut) {
  CommitEntries(1, 1, 1);
  ASSERT_TRUE(WaitUntilDurable(1, log->Append(1, 2, 1, 0, std::string(400, 'x'))));
  ZeroBlock(1, 2);
  ExpectEntryCount(1);
}

TEST_F(LogDamageTest, CutBatchDoesNotReappearWhenItsMissingBlockDoes) {
  ASSERT_TRUE(WaitUntilDurable(1, log->Append(1, 1, 1, 0, std::string(400, 'x'))));
  ZeroBlock(1, 3);
  ExpectEntryCount(0);
  ASSERT_TRUE(OpenSegment(1)->Write(3 * kBlockBytes, std::string(kBlockBytes, 'x')).ok());
  ExpectEntryCount(0);
}

TEST_F(LogDamageTest, DamagedPayloadBelowSyncedOffsetIsCorruption) {
  CommitEntries(1, 1, 3);
  disk.FlipBit(GetSegmentName(1), 2 * kBlockBytes + wal::kBatchHeaderBytes);
  EXPECT_EQ(ReadEntries(1, 1, 3).code(), ErrorCode::kCorruption);
  ExpectCorruption();
}

TEST_F(LogDamageTest, ZeroedHeaderBelowSyncedOffsetIsCorruption) {
  CommitEntries(1, 1, 3);
  ZeroBlock(1, 2);
  ExpectCorruption();
}

TEST_F(LogDamageTest, DamagedLastBatchOfIdleLogIsCorruption) {
  CommitEntries(1, 1, 3);
  simulator.RunFor(1s);
  ZeroBlock(1, 3);
  ExpectCorruption();
}

TEST_F(LogDamageTest, MisdirectedWriteIsCorruption) {
  CommitEntries(1, 1, 3);
  const auto file = OpenSegment(1);
  ASSERT_TRUE(file->Write(2 * kBlockBytes, *file->Read(kBlockBytes, kBlockBytes)).ok());
  ExpectCorruption();
}

TEST_F(LogDamageTest, DamagedLastBatchOfOlderSegmentIsCorruption) {
  FillSegments();
  ZeroBlock(1, *OpenSegment(1)->GetSize() / kBlockBytes - 2);  // Before the end block.
  ExpectCorruption();
}

TEST_F(LogDamageTest, DamagedFirstHeaderOfNewestSegmentIsCorruption) {
  ZeroBlock(FillSegments(), 0);
  ExpectCorruption();
}

TEST_F(LogDamageTest, TruncatedNewestSegmentIsCorruption) {
  ASSERT_TRUE(OpenSegment(FillSegments())->Truncate(2 * kBlockBytes).ok());
  ExpectCorruption();
}

TEST_F(LogDamageTest, MissingOldestSegmentIsCorruption) {
  FillSegments();
  ASSERT_TRUE(disk.Remove(GetSegmentName(1)).ok());
  ExpectCorruption();
}

TEST_F(LogDamageTest, MissingMiddleSegmentIsCorruption) {
  ASSERT_GT(FillSegments(), 2);
  ASSERT_TRUE(disk.Remove(GetSegmentName(2)).ok());
  ExpectCorruption();
}

TEST_F(LogDamageTest, MissingNewestSegmentIsCorruption) {
  ASSERT_TRUE(disk.Remove(GetSegmentName(FillSegments())).ok());
  ExpectCorruption();
}

// A copy that consists of hard links has the current contents of its segments, and an old manifest.
TEST_F(LogDamageTest, LogWithoutItsLaterSegmentsIsACopy) {
  for (const bool loses_end_block : {false, true}) {
    const wal::Manifest old_manifest = *wal::ReadManifest(disk);
    const wal::Generation generation = old_manifest.started_generation;
    LogIndex index = recovered.groups[1].entries.size();
    while (wal::ReadManifest(disk)->started_generation == generation) {
      ++index;
      CommitEntries(1, index, index);
    }
    machine.Kill();
    if (loses_end_block) {
      const auto file = OpenSegment(generation);
      const std::string bytes = *file->Read(0, *file->GetSize());
      size_t offset = 0;
      while (bytes.substr(offset, kBlockBytes) !=
             EncodeEndBlock(old_manifest, {generation, offset}))
        offset += kBlockBytes;
      ZeroBlock(generation, offset / kBlockBytes);
      ASSERT_TRUE(Restart().ok());
      EXPECT_TRUE(recovered.has_same_files);
      machine.Kill();
    }
    ASSERT_TRUE(disk.Remove(GetSegmentName(generation + 1)).ok());
    ASSERT_TRUE(wal::WriteManifest(disk, old_manifest).ok());
    for (int start_count = 0; start_count < 2; ++start_count) {
      ASSERT_TRUE(Restart().ok());
      EXPECT_FALSE(recovered.has_same_files);
    }
  }
}

TEST_F(LogDamageTest, SegmentThatEndsOnAFullDiskGetsItsEndBlock) {
  const std::string data(options.segment_bytes, 'x');
  ASSERT_TRUE(WaitUntilDurable(1, log->Append(1, 1, 1, 0, data)));
  simulator.RunFor(50ms);  // Prepares the successor.
  const wal::Manifest manifest = *wal::ReadManifest(disk);
  const auto file = OpenSegment(manifest.started_generation);
  ASSERT_GT(*file->GetSize(), options.segment_bytes);
  const wal::BatchLocation end{manifest.started_generation, *file->GetSize()};
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  CommitEntries(1, 2, 2);
  EXPECT_EQ(*file->Read(end.offset, kBlockBytes), EncodeEndBlock(manifest, end));
}

TEST_F(LogDamageTest, OneMissingOrDamagedManifestIsRepaired) {
  CommitEntries(1, 1, 1);
  ASSERT_TRUE(disk.Remove(wal::kManifestName).ok());
  ExpectEntryCount(1);
  disk.FlipBit(wal::kManifestName, 20);
  ExpectEntryCount(1);
}

TEST_F(LogDamageTest, TwoMissingManifestsAreRestoredFromTheLog) {
  const wal::Generation newest_generation = FillSegments();
  const FileIdentity identity = log->GetIdentity();
  const std::string name = wal::kManifestName;
  ASSERT_TRUE(disk.Remove(name).ok() && disk.Remove(name + kSecondCopySuffix).ok());
  ExpectEntryCount(70);
  EXPECT_EQ(wal::ReadManifest(disk)->started_generation, newest_generation);
  // Nothing shows that the log is complete, and only a commit can record the caller's reaction.
  EXPECT_TRUE(recovered.may_lack_segments);
  ExpectEntryCount(70);
  EXPECT_TRUE(recovered.may_lack_segments);
  CommitEntries(1, 71, 71);
  ExpectEntryCount(71);
  EXPECT_FALSE(recovered.may_lack_segments);
  EXPECT_EQ(log->GetIdentity(), identity);
}

TEST_F(LogDamageTest, TwoDamagedManifestsAreRestoredFromTheLog) {
  CommitEntries(1, 1, 1);
  const std::string name = wal::kManifestName;
  disk.FlipBit(name, 20);
  ASSERT_TRUE(disk.FlipRandomBit(name + kSecondCopySuffix));
  ExpectEntryCount(1);
}

TEST_F(LogDamageTest, TwoMissingManifestsWithoutACheckpointAreCorruption) {
  CommitEntries(1, 1, 1);
  ZeroBlock(1, 0);
  const std::string name = wal::kManifestName;
  ASSERT_TRUE(disk.Remove(name).ok() && disk.Remove(name + kSecondCopySuffix).ok());
  ExpectCorruption();
}

TEST_F(LogDamageTest, BatchOfAFailedSyncIsWrittenAgainAtTheNextStart) {
  CommitEntries(1, 1, 1);
  disk.GetConditions().fails_syncs = true;
  ASSERT_FALSE(WaitUntilDurable(1, log->Append(1, 2, 1, 0, std::string(400, 'x'))));
  ASSERT_EQ(Restart().code(), ErrorCode::kIoError);
  disk.GetConditions().fails_syncs = false;
  ExpectEntryCount(2);
  CommitEntries(1, 3, 3);
  machine.LosePower();
  ExpectEntryCount(3);
}

TEST_F(LogDamageTest, BatchesOfEarlierGenerationAreIgnored) {
  CommitEntries(1, 1, 3);
  machine.Kill();
  const auto spare = *disk.Open(GetSegmentName(2), FileSystem::OpenMode::kCreateOrTruncate);
  ASSERT_TRUE(spare->Write(0, *OpenSegment(1)->Read(0, 4 * kBlockBytes)).ok());
  ExpectEntryCount(3);
}

}  // namespace
}  // namespace ridgeway
