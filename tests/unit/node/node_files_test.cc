#include "node/node_files.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/feature_version.h"
#include "simulation/environment/disk.h"
#include "storage/atomic_file.h"
#include "storage/node_file_names.h"

namespace ridgeway {
namespace {

constexpr const char* kSegmentName = "log-0000000000000001";

class QuarantineTest : public testing::Test {
 protected:
  // Gives the file unique contents.
  void CreateFile(const std::string& name) {
    const std::string contents = fmt::format("{} {}", name, expected_contents_.size());
    const auto file = *disk_.Open(name, FileSystem::OpenMode::kCreateOrTruncate);
    ASSERT_TRUE(file->Write(0, contents).ok() && file->Sync().ok() && disk_.SyncDirectory().ok());
    expected_contents_.insert(contents);
  }

  bool HasFile(const std::string& name) {
    return disk_.Open(name, FileSystem::OpenMode::kExisting).ok();
  }

  std::set<std::string> ReadAllContents() {
    std::set<std::string> contents;
    const std::vector<std::string> names = *disk_.ListFiles();
    for (const std::string& name : names) {
      contents.insert(*(*disk_.Open(name, FileSystem::OpenMode::kExisting))->Read(0, 100));
    }
    return contents;
  }

  simulation::Random random_{1};
  simulation::Disk disk_{random_};
  std::set<std::string> expected_contents_;
};

TEST_F(QuarantineTest, RepeatedAndInterruptedQuarantinesKeepEveryFile) {
  CreateFile("discarded-identity");  // The name that release 0.1.0 used.
  for (uint64_t crash_point = 0; crash_point <= 12; ++crash_point) {
    for (const char* name :
         {"identity", "identity.copy", "cluster-map", "log.manifest", kSegmentName, "snapshot-1"}) {
      CreateFile(name);
    }
    disk_.SetCrashPoint(crash_point);
    ASSERT_TRUE(QuarantineNodeFiles(disk_).ok());
    disk_.LosePower();
    EXPECT_TRUE(HasFile(kSegmentName) || (!HasFile("identity") && !HasFile("identity.copy")));

    ASSERT_TRUE(QuarantineNodeFiles(disk_).ok() &&
                RemoveTemporaryFiles(disk_, IsNodeFileName).ok());
    EXPECT_FALSE(*HasNodeFiles(disk_));
    EXPECT_EQ(ReadAllContents(), expected_contents_);
  }
}

TEST_F(QuarantineTest, RevokedIdentityOutlastsTheLog) {
  pb::NodeIdentity identity;
  identity.set_is_revoked(true);
  for (uint64_t crash_point = 0; crash_point <= 6; ++crash_point) {
    ASSERT_TRUE(SaveIdentity(disk_, identity).ok());
    CreateFile(kSegmentName);
    disk_.SetCrashPoint(crash_point);
    ASSERT_TRUE(QuarantineNodeFiles(disk_).ok());
    disk_.LosePower();
    EXPECT_TRUE(!HasFile(kSegmentName) || HasFile("identity"));
  }
}

TEST_F(QuarantineTest, FilesOfOtherProgramsAreIgnored) {
  const std::vector<std::string> foreign_names = {
      "notes.tmp",        ".tmp",      "log.txt",        "log.tmp",           "log-20260101",
      "log-20260101.tmp", "snapshot-", "snapshot-notes", "snapshot-20260101", "identity.copy.old"};
  for (const std::string& name : foreign_names) CreateFile(name);
  for (const char* name : {"snapshot-0.tmp", "identity.copy.tmp", "log.manifest.tmp",
                           "log-0000000000000001.packed-1.tmp"}) {
    CreateFile(name);
  }
  EXPECT_FALSE(*HasNodeFiles(disk_));
  ASSERT_TRUE(QuarantineNodeFiles(disk_).ok() && RemoveTemporaryFiles(disk_, IsNodeFileName).ok());
  EXPECT_THAT(*disk_.ListFiles(), testing::UnorderedElementsAreArray(foreign_names));
}

TEST(IdentityFileTest, EarlierFormatOpensAndIsThenRefusedByItsRelease) {
  for (uint32_t version = 1; version < kOldestFeatureVersion; ++version) {
    simulation::Random random(1);
    simulation::Disk disk(random);
    pb::NodeIdentity identity;
    identity.set_node(7);
    ASSERT_TRUE(WriteAtomicFile(disk, "identity", version, identity.SerializeAsString()).ok());
    EXPECT_TRUE(FeatureVersionRange().CheckClusterVersion(version).ok());
    EXPECT_EQ(LoadIdentity(disk)->node(), 7);
    EXPECT_EQ(ReadAtomicFile(disk, "identity", version).code(), ErrorCode::kVersionMismatch);
    EXPECT_EQ(LoadIdentity(disk)->node(), 7);
  }
}

TEST(IdentityFileTest, EarlierFormatIsReplacedOnAFullDiskDespiteAPowerLoss) {
  constexpr uint32_t kEarlierVersion = kOldestFeatureVersion - 1;
  for (uint64_t crash_point = 0; crash_point <= 8; ++crash_point) {
    simulation::Random random(crash_point);
    simulation::Disk disk(random);
    pb::NodeIdentity identity;
    identity.set_node(7);
    ASSERT_TRUE(
        WriteAtomicFile(disk, "identity", kEarlierVersion, identity.SerializeAsString()).ok());
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
    disk.SetCrashPoint(crash_point);
    ASSERT_TRUE(LoadIdentity(disk).ok());
    disk.LosePower();
    EXPECT_EQ(LoadIdentity(disk)->node(), 7);
    EXPECT_EQ(ReadAtomicFile(disk, "identity", kEarlierVersion).code(),
              ErrorCode::kVersionMismatch);
  }
}

ErrorCode SaveRevocationOnFullCopyOnWriteDisk(bool can_disable_copy_on_write) {
  simulation::Random random(1);
  simulation::Disk disk(random);
  disk.GetConditions().copies_on_write = true;
  disk.GetConditions().can_disable_copy_on_write = can_disable_copy_on_write;
  pb::MapDelta snapshot;
  EXPECT_TRUE(SaveClusterMap(disk, snapshot).ok());
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  snapshot.add_changes()->mutable_settings()->add_revoked_serials(1);
  const Status status = SaveClusterMap(disk, snapshot);
  EXPECT_EQ(LoadClusterMap(disk)->settings().revoked_serials_size(), status.ok() ? 1 : 0);
  disk.GetConditions().capacity_bytes *= 2;
  EXPECT_TRUE(SaveClusterMap(disk, snapshot).ok());
  EXPECT_EQ(LoadClusterMap(disk)->settings().revoked_serials_size(), 1);
  return status.code();
}

TEST(ClusterMapFileTest, RevocationIsStoredOnAFullDiskThatCanDisableCopyOnWrite) {
  EXPECT_EQ(SaveRevocationOnFullCopyOnWriteDisk(true), ErrorCode::kOk);
}

// A full ZFS accepts no write.
TEST(ClusterMapFileTest, FullDiskThatAlwaysCopiesOnWriteReportsTheUnstoredRevocation) {
  EXPECT_EQ(SaveRevocationOnFullCopyOnWriteDisk(false), ErrorCode::kNoSpace);
}

TEST(ClusterMapFileTest, RevocationsAreStoredOnAFullDiskDespitePowerLosses) {
  simulation::Random random(1);
  simulation::Disk disk(random);
  pb::MapDelta snapshot;
  pb::ClusterSettings& settings = *snapshot.add_changes()->mutable_settings();
  ASSERT_TRUE(SaveClusterMap(disk, snapshot).ok());
  for (uint64_t version = 1; version <= 200; ++version) {
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
    snapshot.set_version(version);
    settings.add_revoked_serials(UINT64_MAX - version);
    const bool is_interrupted = version % 10 != 0;
    if (is_interrupted) disk.SetCrashPoint(random.GenerateBetween(0, 8));
    ASSERT_TRUE(SaveClusterMap(disk, snapshot).ok());
    disk.LosePower();
    const Result<ClusterMap> map = LoadClusterMap(disk);
    ASSERT_TRUE(map.ok()) << map.status().ToString();
    if (!is_interrupted) {
      EXPECT_EQ(map->settings().revoked_serials_size(), version);
    }
  }
}

}  // namespace
}  // namespace ridgeway
