// A file system on which both chown and a restore remove the mark of a file.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/storage/log_harness.h"

namespace ridgeway {
namespace {

class PositionFileTest : public testing::Test, public LogHarness {
 protected:
  using Contents = std::map<std::string, std::string>;

  void SetUp() override {
    options.segment_bytes = 1 << 20;
    disk.GetConditions().marks_by_change_time = true;
    ASSERT_TRUE(Restart().ok());
    CommitEntries(1, 1, 3);
  }

  Contents CopyFiles() {
    Contents contents;
    const std::vector<std::string> names = *disk.ListFiles();
    for (const std::string& name : names) {
      contents[name] = *(*disk.Open(name, FileSystem::OpenMode::kExisting))->Read(0, 1 << 20);
    }
    return contents;
  }

  void OverwriteFiles(const Contents& contents) {
    for (const auto& [name, bytes] : contents) {
      const auto file = *disk.Open(name, FileSystem::OpenMode::kCreateOrTruncate);
      ASSERT_TRUE(file->Write(0, bytes).ok());
    }
    disk.UpdateChangeTimes();
  }

  void RestartWithoutBirthTimes(bool has_handles) {
    disk.GetConditions().has_birth_times = false;
    disk.GetConditions().has_persistent_handles = has_handles;
    ASSERT_TRUE(Restart().ok());
    CommitEntries(has_handles ? 2 : 3, 1, 1);  // Adopts the new identity.
    ASSERT_TRUE(Restart().ok());
    ASSERT_TRUE(recovered.has_same_files);
  }

  // Like `rsync --recursive --inplace --delete`, optionally with `--times`.
  void RestoreInPlaceAfterCommit(bool sets_times = false) {
    const Contents backup = CopyFiles();
    std::map<std::string, FileTimes> times;
    for (const auto& [name, bytes] : backup) {
      times[name] = *(*disk.Open(name, FileSystem::OpenMode::kExisting))->GetTimes();
    }
    CommitEntries(1, 4, 4);
    machine.Kill();
    for (const auto& [name, bytes] : CopyFiles()) {
      ASSERT_TRUE(backup.contains(name) || disk.Remove(name).ok());
    }
    for (const auto& [name, bytes] : backup) {
      ASSERT_TRUE(
          (*disk.Open(name, FileSystem::OpenMode::kCreateOrTruncate))->Write(0, bytes).ok());
      if (sets_times) disk.SetModificationTime(name, times[name].modification_time_ns);
    }
  }
};

TEST_F(PositionFileTest, ChownAfterACrashIsNoCopy) {
  for (const LogIndex index : {4, 5}) {
    machine.Kill();
    disk.UpdateChangeTimes();
    ASSERT_TRUE(Restart().ok());
    EXPECT_TRUE(recovered.has_same_files);
    CommitEntries(1, index, index);
  }
}

TEST_F(PositionFileTest, RestoreThatLosesOneCommitIsACopyUntilTheNextCommit) {
  const Contents backup = CopyFiles();
  CommitEntries(1, 4, 4);
  machine.Kill();
  OverwriteFiles(backup);
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(Restart().ok());
    EXPECT_FALSE(recovered.has_same_files);
  }
}

TEST_F(PositionFileTest, RestoreThatReusesTheInodeNumberIsACopy) {
  RestartWithoutBirthTimes(/*has_handles=*/true);
  RestoreInPlaceAfterCommit();
  disk.UpdateChangeTimes();
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
}

TEST_F(PositionFileTest, RestoreWithoutHandlesIsACopy) {
  RestartWithoutBirthTimes(/*has_handles=*/false);
  RestoreInPlaceAfterCommit(/*sets_times=*/true);
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
}

TEST_F(PositionFileTest, RestoreWithoutHandlesThatSetsNoTimesIsACopy) {
  RestartWithoutBirthTimes(/*has_handles=*/false);
  RestoreInPlaceAfterCommit();
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
}

TEST_F(PositionFileTest, RestoreThatSetsNoTimesIsACopy) {
  RestoreInPlaceAfterCommit();
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
}

TEST_F(PositionFileTest, ChownWithoutBirthTimesIsNoCopy) {
  RestartWithoutBirthTimes(/*has_handles=*/true);
  machine.Kill();
  disk.UpdateChangeTimes();
  ASSERT_TRUE(Restart().ok());
  EXPECT_TRUE(recovered.has_same_files);
}

// A known issue: without birth times and handles, no attribute tells chown from a restore.
TEST_F(PositionFileTest, KnownIssueChownWithoutHandlesCountsAsACopy) {
  RestartWithoutBirthTimes(/*has_handles=*/false);
  machine.Kill();
  disk.UpdateChangeTimes();
  ASSERT_TRUE(Restart().ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recovered.has_same_files), "has_same_files");
}

TEST_F(PositionFileTest, RestoreThatDeletesNewerFilesIsACopy) {
  const Contents backup = CopyFiles();
  CommitEntries(1, 4, 4);
  machine.Kill();
  for (const auto& [name, bytes] : CopyFiles()) {
    EXPECT_TRUE(backup.contains(name) || disk.Remove(name).ok());
  }
  OverwriteFiles(backup);
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(recovered.has_same_files);
}

// The parameter is the number of disk mutations before the crash.
class InterruptedStartTest : public PositionFileTest, public testing::WithParamInterface<int> {
 protected:
  void CrashDuringStartAndRestart() {
    disk.SetCrashPoint(GetParam());
    ASSERT_TRUE(Restart().ok());
    ASSERT_TRUE(Restart().ok());
  }
};

TEST_P(InterruptedStartTest, OriginalStaysTheOriginal) {
  machine.Kill();
  CrashDuringStartAndRestart();
  EXPECT_TRUE(recovered.has_same_files);
}

TEST_P(InterruptedStartTest, CopyWithoutHandlesStaysACopy) {
  RestartWithoutBirthTimes(/*has_handles=*/false);
  RestoreInPlaceAfterCommit(/*sets_times=*/true);
  CrashDuringStartAndRestart();
  EXPECT_FALSE(recovered.has_same_files);
}

INSTANTIATE_TEST_SUITE_P(CrashPoints, InterruptedStartTest, testing::Range(0, 16));

}  // namespace
}  // namespace ridgeway
