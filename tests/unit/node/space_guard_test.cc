#include "node/space_guard.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(SpaceGuardTest, LetsTheStateReuseFreedMemory) {
  SpaceGuard guard(1000);
  guard.Update(840, 700);
  EXPECT_FALSE(guard.IsExhausted());
  guard.Update(860, 720);
  EXPECT_TRUE(guard.IsExhausted());
  guard.Update(860, 710);
  EXPECT_TRUE(guard.IsExhausted());
  guard.Update(860, 600);  // Deletes freed memory that the allocator keeps.
  EXPECT_FALSE(guard.IsExhausted());
  guard.Update(860, 710);
  EXPECT_FALSE(guard.IsExhausted());
  guard.Update(860, 720);
  EXPECT_TRUE(guard.IsExhausted());
}

TEST(SpaceGuardTest, GrowthNearTheLimitStopsEvenASmallerState) {
  SpaceGuard guard(1000);
  guard.Update(860, 720);
  guard.Update(960, 100);
  EXPECT_TRUE(guard.IsExhausted());
  guard.Update(960, 50);  // The resident size may never fall, and deletes must still help.
  EXPECT_FALSE(guard.IsExhausted());
  guard.Update(990, 60);
  EXPECT_TRUE(guard.IsExhausted());
  guard.Update(500, 400);
  EXPECT_FALSE(guard.IsExhausted());
}

TEST(SpaceGuardTest, FastGrowthIsStoppedBelowTheSoftLimit) {
  SpaceGuard guard(1000);
  guard.Update(500, 300);
  guard.Update(600, 400);
  EXPECT_FALSE(guard.IsExhausted());
  guard.Update(720, 500);
  EXPECT_TRUE(guard.IsExhausted());
  guard.Update(730, 500);
  EXPECT_FALSE(guard.IsExhausted());
}

}  // namespace
}  // namespace ridgeway
