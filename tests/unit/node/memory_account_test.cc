#include "node/memory_account.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(MemoryAccountTest, LetsTheStateReuseFreedMemory) {
  MemoryAccount account(1000);
  account.Update(840, 700);
  EXPECT_FALSE(account.IsExhausted());
  account.Update(860, 720);
  EXPECT_TRUE(account.IsExhausted());
  account.Update(860, 710);
  EXPECT_TRUE(account.IsExhausted());
  account.Update(860, 600);  // Deletes freed memory that the allocator keeps.
  EXPECT_FALSE(account.IsExhausted());
  account.Update(860, 710);
  EXPECT_FALSE(account.IsExhausted());
  account.Update(860, 720);
  EXPECT_TRUE(account.IsExhausted());
}

TEST(MemoryAccountTest, PinnedPagesDoNotMakeTheNodeFull) {
  MemoryAccount account(1000);
  for (uint64_t pinned_bytes = 0; pinned_bytes <= 320; pinned_bytes += 10) {
    account.SetTransientBytes(pinned_bytes);
    account.Update(600 + pinned_bytes, 500);
    EXPECT_GT(account.GetBudget().eventual_growth_bytes, 0) << pinned_bytes;
    EXPECT_GT(account.GetBudget().write_bytes, 0) << pinned_bytes;
  }
  account.SetTransientBytes(50);
  account.Update(910, 760);
  EXPECT_EQ(account.GetBudget().eventual_growth_bytes, 0);
}

TEST(MemoryAccountTest, PeakOfBuffersDoesNotLowerTheCapacity) {
  MemoryAccount account(1000);
  account.Update(860, 650);
  ASSERT_TRUE(account.IsExhausted());
  for (int count = 0; count < 200; ++count) account.Update(810, 650);
  EXPECT_FALSE(account.IsExhausted());
}

TEST(MemoryAccountTest, FewDeletesLeaveTheNodeFull) {
  MemoryAccount account(1000);
  account.Update(850, 750);
  for (int count = 0; count < 200; ++count) account.Update(825, 725);
  EXPECT_TRUE(account.IsExhausted());
}

TEST(MemoryAccountTest, GrowthNearTheLimitStopsEvenASmallerState) {
  MemoryAccount account(1000);
  account.Update(860, 720);
  account.Update(960, 100);
  EXPECT_TRUE(account.IsExhausted());
  account.Update(960, 50);  // The resident size may never fall, and deletes must still help.
  EXPECT_FALSE(account.IsExhausted());
  account.Update(990, 60);
  EXPECT_TRUE(account.IsExhausted());
  account.Update(500, 400);
  EXPECT_FALSE(account.IsExhausted());
}

TEST(MemoryAccountTest, FastGrowthIsStoppedBelowTheSoftLimit) {
  MemoryAccount account(1000);
  account.Update(500, 300);
  account.Update(600, 400);
  EXPECT_FALSE(account.IsExhausted());
  account.Update(720, 500);
  EXPECT_TRUE(account.IsExhausted());
  account.Update(730, 500);
  EXPECT_FALSE(account.IsExhausted());
}

TEST(MemoryAccountTest, LoadingASnapshotIsNoReasonToRefuseCreates) {
  MemoryAccount account(1000);
  account.Update(500, 300);
  account.Update(720, 300, /*is_loading=*/true);
  EXPECT_FALSE(account.IsExhausted());
  account.Update(820, 620);  // The load ended during this interval.
  EXPECT_FALSE(account.IsExhausted());
}

TEST(MemoryAccountTest, RenamesHaveABoundedReserveAboveTheSoftLimit) {
  MemoryAccount account(1000);
  account.Update(860, 720);
  MemoryBudget budget = account.GetBudget();
  EXPECT_FALSE(budget.TryReserveGrowth(1));
  EXPECT_TRUE(budget.TryReserveForRename(20));
  EXPECT_FALSE(budget.TryReserveForRename(20));
  account.Update(890, 750);
  EXPECT_EQ(account.GetBudget().rename_bytes, 0);
}

// The capacity would otherwise be that of the other states, and the whole trash would be purged.
TEST(MemoryAccountTest, SnapshotThatIsBeingLoadedDoesNotLowerTheCapacity) {
  MemoryAccount account(1000);
  account.Update(860, 200, /*is_loading=*/true);
  account.Update(830, 700);
  EXPECT_GT(account.free_bytes(), 0);
  EXPECT_FALSE(account.IsExhausted());
}

TEST(MemoryAccountTest, ReplayHasNoHeadroomNearTheLimit) {
  MemoryAccount account(1000);
  account.Update(150, 0, /*is_loading=*/true);
  account.Update(950, 650, /*is_loading=*/true);
  EXPECT_LT(account.state_headroom_bytes(), 0);
  account.Update(900, 650, /*is_loading=*/true);
  EXPECT_GT(account.state_headroom_bytes(), 0);
}

TEST(MemoryAccountTest, LoadLeavesMemoryForBuffersThatAreNotResidentYet) {
  MemoryAccount account(1000, /*overhead_bytes=*/300);
  account.Update(100, 0, /*is_loading=*/true);
  EXPECT_NEAR(account.GetStateCeilingBytes(), 620, 1);
  account.Update(700, 500);
  EXPECT_NEAR(account.GetStateCeilingBytes(), 720, 1);
  account.Update(750, 500, /*is_loading=*/true);
  EXPECT_NEAR(account.GetStateCeilingBytes(), 720, 1);
}

TEST(MemoryAccountTest, AllWritesHaveABoundedReserve) {
  MemoryAccount account(1000);
  account.Update(860, 720);
  account.Update(990, 720);  // Buffers and pinned pages are transient.
  EXPECT_GT(account.GetBudget().write_bytes, 0);
  account.Update(890, 750);
  EXPECT_GT(account.GetBudget().write_bytes, 0);
  account.Update(910, 770);
  EXPECT_EQ(account.GetBudget().write_bytes, 0);
  EXPECT_GT(account.state_headroom_bytes(), 0);
  account.Update(930, 790);
  EXPECT_LT(account.state_headroom_bytes(), 0);
}

}  // namespace
}  // namespace ridgeway
