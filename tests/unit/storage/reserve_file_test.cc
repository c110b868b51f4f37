#include "storage/log/reserve_file.h"

#include <gtest/gtest.h>

#include "simulation/environment/disk.h"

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
  ASSERT_TRUE(reserve_file.ReleaseForRecovery());
  EXPECT_EQ(*disk.GetFreeBytes(), kFullSizeBytes - reserve_file.GetSizeBytes());
}

}  // namespace
}  // namespace ridgeway::wal
