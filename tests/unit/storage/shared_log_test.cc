#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/log/bulk_load_limiter.h"
#include "storage/log/entry_collector.h"
#include "unit/storage/log_harness.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SharedLogTest : public testing::Test, public LogHarness {
  void SetUp() override { ASSERT_TRUE(Restart().ok()); }
};

TEST_F(SharedLogTest, CountsBootsAndKeepsPosition) {
  EXPECT_TRUE(recovered.is_new);
  ASSERT_TRUE(WaitUntilDurable(kNodeService, log->SetNodeMetadata("node")));
  CommitEntries(1, 1, 50);
  const uint64_t position = log->GetSyncedPosition();
  const FileIdentity identity = log->GetIdentity();
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.is_new);
  EXPECT_TRUE(recovered.has_same_files);
  EXPECT_EQ(recovered.boot_count, 2);
  EXPECT_EQ(recovered.synced_position, position);
  EXPECT_EQ(recovered.node_metadata, "node");
  EXPECT_EQ(log->GetIdentity(), identity);
}

TEST_F(SharedLogTest, ReportsRestoredCopyUntilFirstCommit) {
  const FileIdentity identity = log->GetIdentity();
  machine.Kill();
  disk.RestoreCopy(disk.CopyImage());
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
  EXPECT_NE(log->GetIdentity(), identity);
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
  ASSERT_TRUE(WaitUntilDurable(1, log->SetGroupMetadata(1, "recovering")));
  ASSERT_TRUE(Restart().ok());
  EXPECT_TRUE(recovered.has_same_files);
}

TEST_F(SharedLogTest, BacklogOfOneGroupDoesNotDelayAnother) {
  for (LogIndex index = 1; index <= 100; ++index)
    log->Append(1, index, 1, 0, std::string(200, 'x'));
  const uint64_t position = log->GetSyncedPosition();
  ASSERT_TRUE(WaitUntilDurable(2, log->Append(2, 1, 1, 0, "small")));
  EXPECT_EQ(log->GetSyncedPosition(), position + 1);
  EXPECT_GT(log->GetUnsyncedBytes(1), 98 * 200);
}

TEST_F(SharedLogTest, LoadedLoopSpacesCommitsExceptAfterCommitNow) {
  disk.GetConditions().max_latency = disk.GetConditions().min_latency;
  simulator.RunFor(600ms);  // The simulated loop is loaded in the second half of each second.
  CommitEntries(1, 1, 1);
  const LogSequence delayed = log->Append(1, 2, 1, 0, "delayed");
  simulator.RunFor(500us);
  EXPECT_LT(durable_sequences[1], delayed);
  log->CommitNow();
  simulator.RunFor(50us);
  const LogSequence urgent = log->Append(1, 3, 1, 0, "behind a commit in flight");
  log->CommitNow();
  simulator.RunFor(500us);
  EXPECT_EQ(durable_sequences[1], urgent);
}

TEST_F(SharedLogTest, ReadHonoursRangeAndByteLimit) {
  CommitEntries(1, 1, 60);
  ASSERT_TRUE(WaitUntilDurable(1, log->Compact(1, 10, 1)));
  EXPECT_EQ(ReadEntries(1, 11, 100)->size(), 50);
  EXPECT_EQ(ReadEntries(1, 11, 100, 8)->size(), 2);
  EXPECT_THAT(*ReadEntries(1, 20, 20), ElementsAre(LogEntry{20, 1, 0, "data"}));
  EXPECT_EQ(ReadEntries(1, 10, 20).code(), ErrorCode::kNotFound);
  EXPECT_EQ(ReadEntries(1, 61, 61).code(), ErrorCode::kNotFound);
}

TEST_F(SharedLogTest, CompactingPinningGroupsBoundsDiskUse) {
  CommitEntries(2, 1, 1);
  EXPECT_THAT(log->GetPinningGroups(), IsEmpty());
  for (LogIndex index = 1; index <= 2000; ++index) {
    CommitEntries(1, index, index);
    for (const GroupId group : log->GetPinningGroups())
      log->Compact(group, group == 1 ? index : 1, 1);
  }
  EXPECT_LT(disk.GetUsedBytes(), 3 * options.max_retained_bytes);
  ASSERT_TRUE(Restart().ok());
  EXPECT_EQ(recovered.groups[2].base_index, 1);
}

TEST_F(SharedLogTest, BulkLoadIsDelayedUntilItsGroupCompacts) {
  options.segment_bytes = 1 << 20;
  options.max_retained_bytes = 1 << 30;
  ASSERT_TRUE(Restart().ok());
  LogIndex index = 0;
  const auto is_commit_delayed = [&] {
    const LogSequence sequence = log->Append(1, ++index, 1, 0, std::string(256 << 10, 'x'));
    simulator.RunFor(5ms);
    return durable_sequences[1] < sequence && WaitUntilDurable(1, sequence);
  };
  while (log->GetPinningGroups().empty() && index < 100) ASSERT_FALSE(is_commit_delayed());
  while (!is_commit_delayed()) ASSERT_LT(index, 100);
  // After the load, the same log neither forces a snapshot nor delays a few large commits.
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(WaitUntilDurable(1, log->Append(1, ++index, 1, 0, std::string(1000, 'x'))));
  }
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(is_commit_delayed());
  EXPECT_THAT(log->GetPinningGroups(), IsEmpty());
  while (!is_commit_delayed()) ASSERT_LT(index, 2200);
  log->Compact(1, index, 1);
  simulator.RunFor(2s);
  EXPECT_THAT(log->GetPinningGroups(), IsEmpty());
  EXPECT_FALSE(is_commit_delayed());
  EXPECT_FALSE(is_commit_delayed());
}

TEST_F(SharedLogTest, ReportsAgeOfStalledWrite) {
  disk.GetConditions().is_stalled = true;
  const LogSequence sequence = log->SetHardState(1, {1, 2, 0});
  simulator.RunFor(3s);
  EXPECT_EQ(log->GetUnsyncedAge(), 3s);
  disk.GetConditions().is_stalled = false;
  ASSERT_TRUE(WaitUntilDurable(1, sequence));
  EXPECT_EQ(log->GetUnsyncedAge(), 0s);
}

TEST_F(SharedLogTest, FailedSyncIsFatal) {
  disk.GetConditions().fails_syncs = true;
  EXPECT_FALSE(WaitUntilDurable(1, log->Append(1, 1, 1, 0, "a")));
  EXPECT_EQ(failure.code(), ErrorCode::kIoError);
  disk.GetConditions().fails_syncs = false;
  EXPECT_FALSE(WaitUntilDurable(1, log->Append(1, 2, 1, 0, "b")));
}

TEST_F(SharedLogTest, NearlyFullDiskStillCommits) {
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + options.reserve_bytes - 1;
  ASSERT_TRUE(
      simulator.RunUntil([&] { return log->GetSpaceLevel() == SpaceLevel::kNoGrowth; }, 5s));
  for (LogIndex index = 1; index <= 200; ++index) {
    log->Append(1, index, 1, 0, "delete");
    ASSERT_TRUE(WaitUntilDurable(1, log->Compact(1, index, 1)));
    simulator.RunFor(5ms);
  }
}

TEST_F(SharedLogTest, CommitOnFullDiskResumesWhenSpaceReturns) {
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  const LogSequence sequence = log->Append(1, 1, 1, 0, std::string(options.reserve_bytes, 'a'));
  EXPECT_FALSE(WaitUntilDurable(1, sequence));
  EXPECT_EQ(log->GetSpaceLevel(), SpaceLevel::kNoWrites);
  EXPECT_TRUE(failure.ok());
  disk.GetConditions().capacity_bytes = 1 << 20;
  EXPECT_TRUE(WaitUntilDurable(1, sequence));
}

TEST(LogRecoveryTest, StartsOnAFullDiskWhileAnotherProgramWrites) {
  LogHarness harness;
  ASSERT_TRUE(harness.Restart().ok());
  harness.disk.GetConditions().fills_during_reads = true;
  EXPECT_EQ(harness.Restart().ToString(), Status().ToString());
}

TEST(LogRecoveryTest, OmitsOnlyTheDataOfCommittedEntriesOfTheGivenType) {
  LogHarness harness;
  harness.options.omitted_entry_type = 0;
  ASSERT_TRUE(harness.Restart().ok());
  harness.log->Append(1, 1, 1, 0, "committed");
  harness.log->Append(1, 2, 1, 2, "other type");
  harness.log->Append(1, 3, 1, 0, "uncommitted");
  ASSERT_TRUE(harness.WaitUntilDurable(1, harness.log->SetHardState(1, {.commit_index = 2})));
  ASSERT_TRUE(harness.Restart().ok());
  const std::vector<LogEntry> expected = {
      {1, 1, 0, ""}, {2, 1, 2, "other type"}, {3, 1, 0, "uncommitted"}};
  EXPECT_EQ(harness.recovered.groups[1].entries, expected);
  EXPECT_EQ(harness.recovered.groups[1].last_omitted_index, 2);
  EXPECT_EQ(harness.ReadEntries(1, 1, 1)->front().data, "committed");
}

TEST(LogRecoveryTest, FreesEntriesWithTheBatchThatDiscardsThem) {
  wal::Index index;
  wal::EntryCollector collector(std::nullopt);
  for (LogIndex entry_index = 1; entry_index <= 100; ++entry_index) {
    std::string records;
    AppendRecord(wal::Record{wal::RecordKind::kEntry, 1, entry_index, 1, 0, "data"}, records);
    AppendRecord(wal::Record{wal::RecordKind::kCompact, 1, entry_index - 1, 1}, records);
    ASSERT_TRUE(index.ApplyBatch({1, entry_index}, records));
    collector.AddBatch(records, index);
  }
  RecoveredGroup group;
  collector.MoveEntries(1, group);
  EXPECT_EQ(group.entries, (std::vector<LogEntry>{{100, 1, 0, "data"}}));
}

class LoadedLog : public LogHarness {
 public:
  static constexpr uint64_t kSegmentBytes = 256 << 10;
  static constexpr uint64_t kStateBytes = 120 * kSegmentBytes;

  explicit LoadedLog(uint64_t capacity_bytes) {
    options = {.segment_bytes = kSegmentBytes, .max_group_commit_bytes = 128 << 10};
    disk.GetConditions().capacity_bytes = capacity_bytes;
    RIDGEWAY_CHECK(Restart().ok());
  }

  uint64_t GetStateBytes() const override { return kStateBytes; }

  void AppendEntry() {
    const std::string data(options.max_group_commit_bytes - 8192, 'x');
    RIDGEWAY_CHECK(WaitUntilDurable(1, log->Append(1, ++last_index, 1, 0, data)));
  }

  // Returns the size of the log at which snapshots are forced.
  uint64_t LoadUntilPinning() {
    while (log->GetPinningGroups().empty() && last_index < 1000) AppendEntry();
    return log->GetRetainedBytes();
  }

  LogIndex last_index = 0;
};

TEST(BulkLoadTest, SnapshotsAreForcedLaterOnADiskWithSpace) {
  EXPECT_LT(LoadedLog(96 << 20).LoadUntilPinning(), LoadedLog::kStateBytes / 2);
  const uint64_t log_bytes = LoadedLog(1 << 30).LoadUntilPinning();
  EXPECT_GT(log_bytes, LoadedLog::kStateBytes * 3 / 4);
  EXPECT_LT(log_bytes, LoadedLog::kStateBytes * 5 / 4);
}

TEST(BulkLoadTest, SmallStateMayHaveALongerLogOnlyOnADiskWithSpace) {
  constexpr uint64_t kMebibyte = 1 << 20;
  wal::BulkLoadLimiter limiter(16 * kMebibyte);
  limiter.Update(400 * kMebibyte, /*state_bytes=*/200 * kMebibyte, /*surplus_bytes=*/1ULL << 40);
  EXPECT_FALSE(limiter.ShouldForceSnapshots());
  limiter.Update(480 * kMebibyte, /*state_bytes=*/300 * kMebibyte, /*surplus_bytes=*/1ULL << 40);
  EXPECT_TRUE(limiter.ShouldForceSnapshots());
  limiter.Update(400 * kMebibyte, /*state_bytes=*/200 * kMebibyte, /*surplus_bytes=*/1 << 30);
  EXPECT_TRUE(limiter.ShouldForceSnapshots());
}

TEST(BulkLoadTest, CompactionIsNotFollowedByAnotherForcedSnapshot) {
  LoadedLog harness(1 << 30);
  harness.LoadUntilPinning();
  ASSERT_THAT(harness.log->GetPinningGroups(), ElementsAre(1));
  harness.log->Compact(1, harness.last_index - 6, 1);
  for (int count = 0; count < 8; ++count) {
    EXPECT_THAT(harness.log->GetPinningGroups(), IsEmpty()) << count << " commits later";
    harness.AppendEntry();
  }
}

TEST(BulkLoadTest, RateLimitDelaysOnlyTheLoadingGroup) {
  constexpr GroupId kLoadingGroup = 1;
  constexpr GroupId kOtherGroup = 2;
  LogHarness harness;
  harness.options = {
      .segment_bytes = 256 << 10, .max_group_commit_bytes = 128 << 10, .reserve_bytes = 1 << 20};
  ASSERT_TRUE(harness.Restart().ok());
  const std::string data(harness.options.max_group_commit_bytes, 'x');
  std::map<GroupId, LogIndex> last_indexes;
  const auto measure_commit = [&](GroupId group, std::string_view entry) {
    const TimePoint start_time = harness.simulator.Now();
    EXPECT_TRUE(harness.WaitUntilDurable(
        group, harness.log->Append(group, ++last_indexes[group], 1, 0, entry)));
    return harness.simulator.Now() - start_time;
  };
  while (measure_commit(kLoadingGroup, data) < 50ms) ASSERT_LT(last_indexes[kLoadingGroup], 1000);

  for (int count = 0; count < 8; ++count) {
    harness.log->Append(kLoadingGroup, ++last_indexes[kLoadingGroup], 1, 0, data);
  }
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(measure_commit(kOtherGroup, "small"), 5ms);
    EXPECT_LT(harness.log->GetUnsyncedAge(), 5ms);
    harness.simulator.RunFor(15ms);
  }
  EXPECT_GT(harness.log->GetUnsyncedBytes(kLoadingGroup), 4 * data.size());
}

}  // namespace
}  // namespace ridgeway
