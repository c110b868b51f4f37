#include "node/daemon/busiest_thread_clock.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(BusiestThreadClockTest, SaturatedLoopBesideAnIdleIoThreadIsAFullNode) {
  EXPECT_EQ(BusiestThreadClock(2).Update(1050ms, 1s), 1s);
}

TEST(BusiestThreadClockTest, EachIntervalCountsItsOwnBusiestThread) {
  BusiestThreadClock clock(2);
  EXPECT_EQ(clock.Update(11s, 10s), 10s);
  EXPECT_EQ(clock.Update(12s, 10200ms), 10800ms);
}

TEST(BusiestThreadClockTest, NodeWithOneThreadCountsTheWholeProcess) {
  EXPECT_EQ(BusiestThreadClock(1).Update(900ms, 600ms), 900ms);
}

TEST(BusiestThreadClockTest, UnknownLoopTimeGivesTheMean) {
  EXPECT_EQ(BusiestThreadClock(2).Update(1s, 0s), 500ms);
}

}  // namespace
}  // namespace ridgeway
