#include "storage/log/reserve_file.h"

#include <gtest/gtest.h>

#include "simulation/environment/disk.h"
#include "unit/storage/log_harness.h"

namespace ridgeway::wal {
namespace {

TEST(ReserveFileTest, ReleaseFreesSpaceOnAFileSystemThatFreesOnlyWholeExtents) {
  constexpr uint64_t kFullSizeBytes = 1 << 20;
  simulation::Random random(1);
  simulation::Disk disk(random);
  disk.GetConditions().frees_only_whole_extents = true;
  ReserveFile reserve_file(disk, kFullSizeBytes);
  ASSERT_EQ(reserve_file.Refill(*disk.GetFreeBytes()), kFullSizeBytes);
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  while (*disk.GetFreeBytes() == 0) ASSERT_TRUE(reserve_file.ReleaseForRecovery(128));
  EXPECT_EQ(*disk.GetFreeBytes(), kFullSizeBytes / 256);
  EXPECT_EQ(*disk.GetFreeBytes(), kFullSizeBytes - reserve_file.GetSizeBytes());
}

TEST(ReserveFileTest, RestartOnAFullDiskTakesOneBlock) {
  LogHarness harness;
  harness.options.reserve_bytes = 1 << 20;
  ASSERT_TRUE(harness.Restart().ok());
  const uint64_t initial_bytes = ReserveFile(harness.disk, 0).GetSizeBytes();
  harness.disk.GetConditions().capacity_bytes = harness.disk.GetUsedBytes();
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(initial_bytes - ReserveFile(harness.disk, 0).GetSizeBytes(),
            harness.options.block_bytes);
}

}  // namespace
}  // namespace ridgeway::wal
