#include <gmock/gmock.h>

#include "unit/storage/log_harness.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr GroupId kGroup = 1;
constexpr char kFirstSegment[] = "log-0000000000000001";

void RunFileChecks(SharedLog& log) {
  for (FileCheck& check : log.CreateFileChecks()) {
    Result<bool> has_more = true;
    while (has_more.ok() && *has_more) has_more = check.run_step();
    if (!has_more.ok()) check.report_failure(has_more.status());
  }
}

TEST(LogRepairTest, ChecksFindEachFlippedBitThatPreventsARestart) {
  size_t fatal_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    LogHarness harness(seed);
    harness.options.min_packing_bytes = seed % 2 == 0 ? 0 : UINT64_MAX;
    ASSERT_TRUE(harness.Restart().ok());
    harness.CommitEntries(kGroup, 1, 40);
    harness.simulator.RunFor(2s);
    ASSERT_TRUE(harness.disk.FlipRandomBit("log-"));
    RunFileChecks(*harness.log);
    const size_t damaged_count = harness.log->GetDamageRegistry().GetDamagedNames().size();
    if (harness.Restart().ok()) continue;
    ++fatal_count;
    EXPECT_EQ(damaged_count, 1) << "seed " << seed;
  }
  EXPECT_GT(fatal_count, 30);
}

TEST(LogRepairTest, DamagedSegmentStaysUntilEveryGroupHasLeftIt) {
  LogHarness harness;
  ASSERT_TRUE(harness.Restart().ok());
  harness.log->SetHardState(3, {.term = 7, .vote = 2});
  harness.CommitEntries(1, 1, 2);
  harness.CommitEntries(2, 1, 2);
  const FileIdentity identity = harness.log->GetIdentity();
  harness.disk.FlipBit(kFirstSegment, 50);
  RunFileChecks(*harness.log);
  for (const GroupId group : {1, 2}) {
    harness.simulator.RunFor(1s);
    EXPECT_EQ(harness.log->GetGroupsPinningDamage().front(), group);
    EXPECT_THAT(harness.log->GetDamageRegistry().GetDamagedNames(), ElementsAre(kFirstSegment));
    harness.log->Compact(group, 2, 1);
  }
  ASSERT_TRUE(harness.simulator.RunUntil(
      [&] { return harness.log->GetDamageRegistry().GetRepairCount() == 1; }, 1s));

  harness.machine.LosePower();
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(harness.recovered.groups.at(3).hard_state, (LogHardState{.term = 7, .vote = 2}));
  EXPECT_TRUE(harness.recovered.has_same_files);
  EXPECT_EQ(harness.log->GetIdentity(), identity);
  RunFileChecks(*harness.log);
  EXPECT_THAT(harness.log->GetDamageRegistry().GetDamagedNames(), IsEmpty());
}

TEST(LogRepairTest, RepairDoesNotRotateIntoAReplacedSpare) {
  constexpr char kSpare[] = "log-0000000000000002";
  LogHarness harness;
  ASSERT_TRUE(harness.Restart().ok());
  ASSERT_TRUE(harness.disk.Open(kSpare, FileSystem::OpenMode::kCreateOrTruncate).ok());
  ASSERT_TRUE(harness.Restart().ok());
  harness.CommitEntries(kGroup, 1, 1);
  ASSERT_TRUE(harness.disk.Remove(kSpare).ok());
  ASSERT_TRUE(harness.disk.Open(kSpare, FileSystem::OpenMode::kCreateOrTruncate).ok());
  harness.disk.FlipBit(kFirstSegment, 50);
  RunFileChecks(*harness.log);
  harness.log->Compact(kGroup, 1, 1);
  harness.simulator.RunFor(2s);
  EXPECT_THAT(harness.log->GetDamageRegistry().GetDamagedNames(), IsEmpty());

  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_TRUE(harness.recovered.has_same_files);
}

TEST(LogRepairTest, NewChangeTimesAreNoDamage) {
  LogHarness harness;
  harness.disk.GetConditions().marks_by_change_time = true;
  for (LogIndex index = 1; index <= 81; index += 40) {
    ASSERT_TRUE(harness.Restart().ok());
    harness.CommitEntries(kGroup, index, index + 39);
    harness.disk.UpdateChangeTimes();
    RunFileChecks(*harness.log);
    EXPECT_THAT(harness.log->GetDamageRegistry().GetDamagedNames(), IsEmpty());
    EXPECT_EQ(harness.log->GetDamageRegistry().GetRepairCount(), 0);
  }
}

TEST(LogRepairTest, ReadOfEntriesReportsItsDamage) {
  LogHarness harness;
  ASSERT_TRUE(harness.Restart().ok());
  harness.CommitEntries(kGroup, 1, 4);
  harness.disk.FlipBit(kFirstSegment, 3 * harness.options.block_bytes);
  EXPECT_EQ(harness.ReadEntries(kGroup, 1, 4).code(), ErrorCode::kCorruption);
  EXPECT_THAT(harness.log->GetDamageRegistry().GetDamagedNames(), ElementsAre(kFirstSegment));
}

// An entry record discards the later entries, so a rewrite in several commits could lose them.
TEST(LogRepairTest, PowerLossDuringARewriteKeepsAllEntries) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    LogHarness harness(seed);
    ASSERT_TRUE(harness.Restart().ok());
    std::vector<LogEntry> entries;
    for (LogIndex index = 1; index <= 6; ++index) {
      entries.push_back({index, 1, 0, std::string(harness.options.max_group_commit_bytes, 'x')});
      ASSERT_TRUE(harness.WaitUntilDurable(
          kGroup, harness.log->Append(kGroup, index, 1, 0, entries.back().data)));
    }
    harness.log->RewriteEntries(kGroup, entries);
    harness.simulator.RunFor(seed * 50us);
    harness.machine.LosePower();
    ASSERT_TRUE(harness.Restart().ok());
    ASSERT_EQ(harness.recovered.groups.at(kGroup).entries, entries) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ridgeway
